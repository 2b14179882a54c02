// The stretch of a conversation that is on the page. It slides, so its cost does not grow with the mail.

import { address, call, conversationPath, isTeam, maxBody, teamPath } from "./api.js";

/** @import {Conversation, Gap, Message, Query, Team, Unsent} from "./api.js" */

const pageSize = 40;
const mostShown = 4 * pageSize;
/** Each change has the whole stretch read again, so at first it is only what is sure to overfill the window. */
const firstSize = () => Math.min(Math.max(Math.ceil(innerHeight / 35), pageSize / 2), pageSize);

export class Timeline {
  /** @type {Conversation | undefined} */
  conversation;
  /** @type {Message[]} the oldest first */
  messages = [];
  /** @type {Gap[]} */
  gaps = [];
  /** @type {Unsent[]} */
  unsent = [];
  /** When the device was asked for those. */
  readAt = 0;
  hasOlder = false;
  /** The order that the stretch ends before, or 0 if it follows the newest message. */
  #before = 0;
  #size = firstSize();

  /** @param {string} id */
  constructor(id) {
    this.id = id;
  }

  get #newest() {
    return this.messages.at(-1)?.order ?? 0;
  }

  get hasNewer() {
    return this.#before !== 0 && (this.conversation?.last?.order ?? 0) >= this.#before;
  }

  /**
   * @param {Query} query
   * @returns {Promise<Message[]>} the newest first
   */
  #fetch(query) {
    return call(address(`${conversationPath(this.id)}/messages`, query));
  }

  async readConversation() {
    const [conversation] = /** @type {Conversation[]} */ (await call(conversationPath(this.id)));
    this.conversation = conversation;
    return conversation;
  }

  async read() {
    const [size, readAt] = [this.#size, performance.now()];
    const [messages, gaps, unsent] = await Promise.all([
      this.#fetch({ before: this.#before, limit: size + 1, max_body: maxBody }),
      call("v1/gaps"),
      call(`${conversationPath(this.id)}/unsent`),
      this.readConversation(),
    ]);
    const senders = isTeam(this.id) && gaps.length > 0 ? await this.#posters(messages) : [this.id];
    this.hasOlder = messages.length > size;
    this.messages = messages.slice(0, size).reverse();
    this.gaps = gaps.filter((gap) => senders.includes(gap.from));
    [this.unsent, this.readAt] = [unsent, readAt];
  }

  /**
   * Nothing shows which conversation a missing message was in. So a team shows the gaps of all who post to it.
   * @param {Message[]} messages
   */
  async #posters(messages) {
    const known = this.conversation?.team;
    const [team] = known?.size && !known.announcements ? /** @type {Team[]} */ (await call(teamPath(this.id))) : [];
    return [...(known?.managers ?? []), ...(team?.members ?? []).map(({ name }) => name), ...messages.map(({ incoming }) => incoming?.from)];
  }

  /** Forgets the mail until it is read again. */
  clear() {
    [this.messages, this.gaps, this.unsent, this.readAt] = [[], [], [], 0];
  }

  toEnd() {
    if (this.hasNewer) this.#size = firstSize();
    this.#before = 0;
  }

  /** Keeps new mail from pushing out what the user has scrolled back to. */
  hold() {
    this.#before ||= this.#newest + 1;
  }

  older() {
    this.hold();
    if (this.#size < mostShown) this.#size = Math.min(this.#size + pageSize, mostShown);
    else this.#before = this.messages.at(-pageSize)?.order ?? this.#before;
  }

  async newer() {
    this.#before = await this.#pageAfter(this.#before - 1);
    this.#size = Math.min(this.#size + pageSize, mostShown);
  }

  /** @param {number} order */
  async around(order) {
    this.#before = await this.#pageAfter(order);
    this.#size = 2 * pageSize;
  }

  /**
   * Returns the order that ends a page of messages after an order. The device lists only from the newest,
   * so this tries spans of orders: wider while they are sparse, and narrower if one holds too many.
   * @param {number} after
   */
  async #pageAfter(after) {
    const last = this.conversation?.last?.order ?? 0;
    for (let span = pageSize, room = pageSize; after < last && room > pageSize / 2; ) {
      const found = await this.#fetch({ after, before: after + span + 1, limit: room + 1, max_body: 0 });
      if (found.length > room) {
        span = Math.ceil(span / 8);
        continue;
      }
      after += span;
      room -= found.length;
      span *= 4;
    }
    return Math.min(after, last) + 1;
  }
}
