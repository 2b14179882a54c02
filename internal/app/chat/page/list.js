// The list of conversations.

import { address, call } from "./api.js";
import { arrange, box, element, icon, text } from "./dom.js";
import { author, briefly, count, fill, firstLine, followZone, gist, headcount, number, timeOf } from "./format.js";
import { lookOf, stateOf } from "./message.js";
import { avatar, who } from "./names.js";
import { paced } from "./pace.js";
import { linkTo, route } from "./route.js";
import { words } from "./words.js";

/** @import {Conversation} from "./api.js" */
/** @import {Sender} from "./sender.js" */

const pageSize = 50;

export class List {
  /** @type {Conversation[]} */
  conversations = [];
  view = element("div", { id: "conversations" });
  #limit = pageSize;
  #isRead = false;

  /**
   * @param {Sender} sender
   * @param {() => void} drawn
   */
  constructor(sender, drawn) {
    this.sender = sender;
    this.refresh = paced(async () => {
      this.conversations = await call(address("v1/conversations", { limit: this.#limit }), {}, this.#limit);
      this.#isRead = true;
      this.draw();
      drawn();
    });
    this.view.onscroll = () => {
      const { scrollTop, scrollHeight, clientHeight } = this.view;
      if (scrollTop === 0) this.#limit = pageSize;
      if (scrollTop + 2 * clientHeight < scrollHeight || this.conversations.length < this.#limit) return;
      this.#limit += pageSize;
      this.refresh();
    };
  }

  /** Takes the mail off the page until it is read again. */
  hide() {
    this.conversations = [];
    this.#isRead = false;
    this.draw();
  }

  draw() {
    followZone();
    const open = route().id;
    const stranded = new Map(this.sender.stranded.map((message) => [message.to, message]));
    /**
     * @param {string} id
     * @param {unknown[]} key
     * @param {() => HTMLElement} make
     */
    const row = (id, key, make) => ({
      key: [id],
      make: () => element("a", { className: "row", href: linkTo(id) }),
      update: (/** @type {HTMLElement} */ made) => {
        made.ariaCurrent = String(id === open);
        arrange(made, [{ key: [], make: () => avatar(id) }, { key, make }]);
      },
    });
    arrange(this.view, [
      this.#isRead && !this.conversations.length && !stranded.size && { key: [], make: () => element("p", { className: "hint" }, words.noConversations) },
      ...[...stranded.values()].map(({ to, id, body, failure }) => row(to, [id, failure], () => box("lines",
        box("line", who(to)), box("line", speaker(failure ? words.notSentMark : words.unconfirmedMark, true), text("last", firstLine(body) || words.message))))),
      ...this.conversations.filter(({ id }) => !stranded.has(id)).map((conversation) => {
        const { id, last, unsent = 0 } = conversation;
        const stuck = unsent - this.sender.countMoving(id);
        return row(id, [conversation, stuck > 0 && stuck, last && briefly(timeOf(last))], () => summary(conversation, stuck));
      }),
    ]);
  }
}

/**
 * @param {string} name
 * @param {boolean} isUnsent
 */
const speaker = (name, isUnsent) => element("span", { className: isUnsent ? "speaker drafted" : "speaker" }, fill(words.said, { name }));

/**
 * Says what stands under a conversation's name: what has not left, unless there is unread mail, or else its last message.
 * @param {Conversation} conversation
 * @param {number} stuck how many of its messages are not sent
 */
function preview({ team, last, draft, unread }, stuck) {
  const unsent = stuck > 0 && count(words.unsentCount, stuck);
  if (unsent && !unread) return [text("last drafted", unsent)];
  if (draft && !unread) return [speaker(words.draft, true), text("last", firstLine(draft.body) || (draft.unkept ? words.attachment : words.reply))];
  if (!last) return [text("last", team ? headcount(team) : "")];
  const [state, look] = [stateOf(last), lookOf(last)];
  const said = [team && speaker(author(last), false), text("last", gist(last))];
  if (unsent) return [...said, element("span", { className: "tick unreached", title: unsent }, icon("abandoned"), words.notSentMark)];
  const title = last.post ? fill(words.deliveredTo, { n: last.post.delivered, all: last.post.recipients }) : state && words.states[state];
  return [...said, look && element("span", { className: `tick ${look}`, title }, icon(look))];
}

/**
 * @param {Conversation} conversation
 * @param {number} stuck
 */
function summary(conversation, stuck) {
  const { id, display_name, last, unread } = conversation;
  return box("lines",
    box("line", who(id, display_name, conversation.desk_name), last && text("when", briefly(timeOf(last)))),
    box("line", ...preview(conversation, stuck),
      unread > 0 && element("span", { className: "unread", ariaLabel: count(words.unread, unread) }, number(unread))));
}
