// The list of conversations.

import { address, call } from "./api.js";
import { arrange, avatar, box, element, icon, text } from "./dom.js";
import { author, briefly, count, fill, gist, headcount, number, timeOf } from "./format.js";
import { stateOf } from "./message.js";
import { paced } from "./pace.js";
import { linkTo, route } from "./route.js";
import { words } from "./words.js";

/** @import {Conversation} from "./api.js" */

const pageSize = 50;

export class List {
  /** @type {Conversation[]} */
  conversations = [];
  view = element("div", { id: "conversations" });
  #limit = pageSize;
  #isRead = false;

  /** @param {() => void} drawn */
  constructor(drawn) {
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
    const open = route().id;
    arrange(this.view, [
      this.#isRead && !this.conversations.length && { key: [], make: () => element("p", { className: "hint" }, words.noConversations) },
      ...this.conversations.map((conversation) => ({
        key: [conversation.id],
        make: () => element("a", { className: "row", href: linkTo(conversation.id) }),
        update: (/** @type {HTMLElement} */ row) => {
          row.ariaCurrent = String(conversation.id === open);
          arrange(row, [
            { key: [conversation.display_name], make: () => avatar(conversation.id, conversation.display_name) },
            { key: [conversation, new Date().getDate()], make: () => summary(conversation) },
          ]);
        },
      })),
    ]);
  }
}

/** @param {Conversation} conversation */
function summary({ display_name, team, last, draft, unread }) {
  const drafted = !unread && draft?.body;
  const speaker = drafted ? words.draft : last && team && author(last);
  const state = !drafted && last && stateOf(last);
  const line = drafted || (last ? gist(last) : team && headcount(team));
  return box("lines",
    box("line", text("who", display_name), last && text("when", briefly(timeOf(last)))),
    box("line",
      speaker && element("span", { className: drafted ? "speaker drafted" : "speaker" }, fill(words.said, { name: speaker })),
      text("last", (line ?? "").slice(0, 200)),
      state && element("span", { className: `tick ${state}`, title: words.states[state] }, icon(state)),
      unread > 0 && element("span", { className: "unread", ariaLabel: count(words.unread, unread) }, number(unread))));
}
