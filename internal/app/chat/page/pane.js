// The open conversation: its heading, its messages and the message field.

import { call, conversationPath } from "./api.js";
import { composerFor } from "./composer.js";
import { canWrite, notice, openDetails } from "./details.js";
import { arrange, box, element, icon, iconButton, text } from "./dom.js";
import { draftsWritten } from "./draft.js";
import { headcount, number } from "./format.js";
import { avatar, who } from "./names.js";
import { protectionMark } from "./protection.js";
import { attempt } from "./sheet.js";
import { status } from "./status.js";
import { Thread } from "./thread.js";
import { words } from "./words.js";

/** @import {Context} from "./actions.js" */
/** @import {Conversation} from "./api.js" */
/** @import {Sender} from "./sender.js" */

/** How often the relays are asked whether "Protected" is still about the right phone, for each of its people. */
const recheckMs = 60_000;

export class Pane {
  #nextCheck = 0;
  /** The last look for new keys had no answer, or the link has been down since. */
  #unchecked = !status.connected.length;
  /** Ends that look with the pane, since it can hold one of the browser's few connections for ten seconds. */
  #closing = new AbortController();
  #badge = element("span", { className: "unread", hidden: true });
  #heading = element("button", { id: "peer", className: "row", title: words.details, onclick: () => this.#openDetails() });
  /** Says whom the field writes to, even if the device never answers. */
  #earlyHeading = box("row");
  #notice = element("div", { role: "status" });

  /**
   * @param {string} id
   * @param {number} order of the message to show, or 0
   * @param {Sender} sender
   * @param {(conversation: Conversation) => void} search
   */
  constructor(id, order, sender, search) {
    this.id = id;
    this.sender = sender;
    this.search = search;
    this.composer = composerFor(id, sender);
    this.composer.open({ shown: () => this.thread?.timeline.messages ?? [], sent: () => this.thread.toEnd() });
    /** @type {Thread} */
    this.thread = this.#newThread(order);
    this.#earlyHeading.append(avatar(id), element("h2", {}, who(id)));
    this.view = element("section", { ariaLabel: id },
      element("header", {},
        element("a", { id: "back", href: "#", ariaLabel: words.back }, icon("back"), this.#badge),
        this.#earlyHeading, iconButton("more", words.details, () => this.#openDetails())),
      this.thread.view, this.#notice, this.composer.view);
    this.view.ondragover = (event) => event.preventDefault();
    this.view.ondrop = (event) => {
      if (!event.dataTransfer?.files.length) return;
      event.preventDefault();
      this.composer.attach([...event.dataTransfer.files]);
    };
  }

  /** @param {number} order */
  #newThread(order) {
    /** @type {Context} */
    const context = {
      sender: this.sender,
      takeBack: (written, lostFiles) => this.composer.takeBack(written, lostFiles),
      canReply: () => !this.composer.view.hidden,
      reply: (message) => this.composer.reply(message),
    };
    const thread = new Thread(this.id, order, context, async (read) => {
      await draftsWritten();
      const noteDraft = this.composer.draft.watch();
      const conversation = await read();
      if (!conversation) return;
      this.composer.follow(conversation);
      noteDraft(conversation.draft);
      this.#draw(conversation);
      this.#checkKeys();
    });
    thread.refresh();
    return thread;
  }

  /** @param {number} order */
  jump(order) {
    const old = this.thread;
    this.thread = this.#newThread(order);
    old.view.replaceWith(this.thread.view);
    old.close();
  }

  /** Follows each sign that the program answers. */
  keepUp() {
    if (!status.connected.length && !this.#unchecked) {
      this.#unchecked = true; // a phone may be replaced meanwhile
      this.thread.refresh();
    }
    if (!status.connected.length) this.#nextCheck = 0;
    this.#checkKeys();
    if (this.composer.draft.hasFailed) this.composer.draft.save().catch(() => {});
  }

  #checkKeys() {
    const { protected: claimed, team } = this.thread.timeline.conversation ?? {};
    if (!(claimed?.sending || claimed?.receiving) || document.hidden || !status.connected.length || performance.now() < this.#nextCheck) return;
    this.#nextCheck = performance.now() + recheckMs * (team?.size ?? 1);
    call(`${conversationPath(this.id)}/check`, { method: "POST", signal: this.#closing.signal }).then(([checked]) => Boolean(checked.protected.unchecked), () => true).then((unchecked) => {
      if (this.#closing.signal.aborted) return;
      this.#unchecked = unchecked || !status.connected.length;
      this.thread.refresh();
    });
  }

  /** @param {Conversation} conversation */
  #withDoubt(conversation) {
    return { ...conversation, protected: { ...conversation.protected, unchecked: this.#unchecked } };
  }

  close() {
    this.#closing.abort();
    this.composer.draft.flush();
    this.thread.close();
    this.view.remove();
  }

  /** @param {number} unread in the other conversations, which a phone does not show */
  showUnread(unread) {
    this.#badge.textContent = number(unread);
    this.#badge.hidden = !unread;
  }

  /** @param {Conversation} conversation */
  #draw(conversation) {
    const { id, display_name: name, desk_name, team, key_changed, draft } = conversation;
    const note = [team && headcount(team), status.duty?.includes(id) && words.dutyDesk, protectionMark(this.#withDoubt(conversation))].filter(Boolean).join(" · ");
    this.#earlyHeading.replaceWith(this.#heading);
    arrange(this.#heading, [
      { key: [], make: () => avatar(id) },
      { key: [name, desk_name, note], make: () => box("lines", element("h2", {}, who(id, name, desk_name)), text("last", note)) },
    ]);
    arrange(this.#notice, [{ key: [name, team?.state, team?.doubts?.[0].id, key_changed, conversation.request, conversation.blocked, canWrite(conversation), !canWrite(conversation) && draft], make: () => notice(conversation, () => this.composer.clear()) }]);
    this.composer.view.hidden = !canWrite(conversation);
    this.composer.draw();
  }

  #openDetails() {
    const { conversation } = this.thread.timeline;
    if (!conversation) return;
    attempt(() => openDetails(this.#withDoubt(conversation), () => this.composer.forget(),
      ["search", words.searchHere, () => this.search(conversation)],
      ["timer", words.timer, () => this.composer.askTimer()]));
  }
}
