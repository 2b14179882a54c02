// The list of conversations.

import { address, call } from "./api.js";
import { arrange, box, element, icon, text } from "./dom.js";
import { author, briefly, count, fill, firstLine, followZone, gist, headcount, number, timeOf } from "./format.js";
import { lookOf, stateOf } from "./message.js";
import { avatar, who } from "./names.js";
import { paced } from "./pace.js";
import { linkTo, route } from "./route.js";
import { status } from "./status.js";
import { words } from "./words.js";

/** @import {Conversation} from "./api.js" */
/** @import {Sender} from "./sender.js" */

const pageSize = 50;

/** @param {Conversation} conversation */
const isAside = ({ request, blocked }) => request || blocked;

export class List {
  /** @type {Conversation[]} */
  conversations = [];
  /** @type {Conversation[]} the requests and the blocked ones, as far back as the others reach */
  #aside = [];
  #showsAside = false;
  #isWhole = false;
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
      // However many strangers have written, they push nobody else out of the list.
      for (let [limit, isShort] = [this.#limit, true]; isShort; limit *= 2) {
        /** @type {Conversation[]} */
        const all = await call(address("v1/conversations", { limit }), {}, limit);
        [this.conversations, this.#aside, this.#isWhole] = [all.filter((each) => !isAside(each)), all.filter(isAside), all.length < limit];
        isShort = !this.#isWhole && this.conversations.length < this.#limit;
      }
      this.#isRead = true;
      this.draw();
      drawn();
    });
    this.view.onscroll = () => {
      const { scrollTop, scrollHeight, clientHeight } = this.view;
      if (scrollTop === 0) this.#limit = pageSize;
      if (scrollTop + 2 * clientHeight < scrollHeight || this.#isWhole) return;
      this.#limit += pageSize;
      this.refresh();
    };
  }

  /** Takes the mail off the page until it is read again. */
  hide() {
    [this.conversations, this.#aside] = [[], []];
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
    const requests = this.#aside.filter(({ request }) => request).length;
    const toggle = () => [(this.#showsAside = !this.#showsAside), this.draw()];
    arrange(this.view, [
      this.#aside.length > 0 && {
        key: ["requests", requests, this.#showsAside],
        make: () => element("button", { id: "requests", className: "row last", ariaExpanded: String(this.#showsAside), onclick: toggle },
          requests ? fill(words.requests, { n: requests }) : words.blockedMark),
      },
      ...(this.#showsAside ? this.#aside : []).map((conversation) => row(conversation.id, [conversation], () => summary(conversation, 0))),
      this.#showsAside && this.#aside.length > 0 && { key: ["divider"], make: () => element("hr", {}) },
      this.#isRead && !this.conversations.length && !this.#aside.length && !stranded.size && { key: [], make: () => element("p", { className: "hint" }, words.noConversations) },
      ...[...stranded.values()].map(({ to, id, body, failure }) => row(to, [id, failure], () => box("lines",
        box("line", who(to)), box("line", speaker(failure ? words.notSentMark : words.unconfirmedMark, true), text("last", firstLine(body) || words.message))))),
      ...this.conversations.filter(({ id }) => !stranded.has(id)).map((conversation) => {
        const { id, last, unsent = 0 } = conversation;
        const stuck = unsent - this.sender.countMoving(id);
        return row(id, [conversation, status.duty?.includes(id), stuck > 0 && stuck, last && briefly(timeOf(last))], () => summary(conversation, stuck));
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
function preview({ team, last, draft, unread, request, blocked }, stuck) {
  if (request || blocked) return [text("last", blocked ? words.blockedMark : words.requestMark)];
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
    box("line", who(id, display_name, conversation.desk_name), status.duty?.includes(id) && text("duty-desk", words.dutyDesk), last && text("when", briefly(timeOf(last)))),
    box("line", ...preview(conversation, stuck),
      unread > 0 && element("span", { className: "unread", ariaLabel: count(words.unread, unread) }, number(unread))));
}
