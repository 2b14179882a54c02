// The messages of the open conversation: scrolling through them, and marking them as read.

import { address, conversationPath, isTeam, post } from "./api.js";
import { unfold } from "./content.js";
import { arrange, box, element, iconButton } from "./dom.js";
import { count, day, fill, followZone, timeOf } from "./format.js";
import { merged, readThrough } from "./merge.js";
import { messagePart } from "./message.js";
import { nameOf } from "./names.js";
import { paced } from "./pace.js";
import { status } from "./status.js";
import { Timeline } from "./timeline.js";
import { isUncovered } from "./touch.js";
import { unsentPart } from "./unsent.js";
import { explain, words } from "./words.js";

/** @import {Conversation, Gap, Message} from "./api.js" */
/** @import {Part} from "./dom.js" */
/** @import {Context} from "./actions.js" */

/** How near to an end, in pixels, counts as being there. */
const atEndPx = 24;

/** A Thread lasts while its conversation is open. */
export class Thread {
  #list = element("ol", { id: "messages", role: "log" });
  #scroller = element("div", { id: "scroll", tabIndex: 0 }, this.#list);
  #down = iconButton("down", words.toNewest, () => this.toEnd());
  #resizes = new ResizeObserver(() => this.#resized());
  view = box("thread", this.#scroller, this.#down);

  /** @type {(() => unknown) | undefined} how the timeline is to move before it is next read */
  #move;
  /** @type {string | undefined} selects what to scroll to at the next drawing */
  #target;
  #following = true;
  #lastTop = 0;
  /** The read mark, the number of unread messages and the last order when the conversation was opened. */
  #opened = { read: 0, unread: 0, last: 0 };
  /** Why the conversation could not be read. */
  #problem = "";

  /**
   * @param {string} id
   * @param {number} order of the message to show, or 0 for the first that is unread
   * @param {Context} context
   * @param {(read: () => Promise<Conversation | undefined>) => Promise<void>} around wraps each reading
   */
  constructor(id, order, context, around) {
    this.timeline = new Timeline(id);
    this.context = context;
    this.#move = () => this.#open(order);
    this.refresh = paced(() => around(() => this.#read()));
    this.markRead = paced(() => this.#markRead());
    this.#down.id = "down";
    this.#down.hidden = true;
    this.#scroller.onscroll = () => this.#scrolled();
    this.#list.addEventListener("found", () => (this.#following = false));
    this.#resizes.observe(this.#list);
    this.#resizes.observe(this.#scroller);
  }

  close() {
    this.#resizes.disconnect();
  }

  /** Takes the mail off the page until it is read again. */
  hide() {
    this.timeline.clear();
    this.#problem = words.stopped;
    this.draw();
  }

  toEnd() {
    this.#following = true;
    this.#opened.unread = 0;
    this.#move = () => this.timeline.toEnd();
    this.draw();
    this.refresh();
  }

  /** @param {number} order */
  async #open(order) {
    const { read, unread, last } = await this.timeline.readConversation();
    this.#opened = { read, unread, last: last?.order ?? 0 };
    if (!order && !unread) return;
    await this.timeline.around(order || read);
    this.#target = order ? `[data-order="${order}"]` : ".divider";
  }

  async #read() {
    const move = this.#move;
    try {
      await move?.();
      await this.timeline.read();
    } catch (error) {
      this.#problem = explain(error);
      this.draw();
      throw error;
    }
    this.#problem = "";
    if (this.#move === move) this.#move = undefined;
    this.draw();
    return this.timeline.conversation;
  }

  /** Draws, and keeps in place what the user is reading. */
  draw() {
    followZone();
    this.#noteScroll();
    const anchors = this.#visible().map((item) => ({ item, top: item.getBoundingClientRect().top }));
    arrange(this.#list, this.#parts());
    const target = this.#target && this.#list.querySelector(this.#target);
    const anchor = anchors.find(({ item }) => item.isConnected);
    if (target) {
      target.scrollIntoView({ block: target.matches(".divider") ? "start" : "center" });
      unfold(target);
      target.classList.add("sought");
      this.#following = false;
      this.#target = undefined;
    } else if (this.#following) {
      this.#scroller.scrollTop = this.#scroller.scrollHeight;
    } else if (anchor) {
      this.#scroller.scrollTop += anchor.item.getBoundingClientRect().top - anchor.top;
    }
    this.#scrolled();
  }

  #visible() {
    const { top, bottom } = this.#scroller.getBoundingClientRect();
    return [...this.#list.querySelectorAll("li")].filter((item) => {
      const edges = item.getBoundingClientRect();
      return item.dataset.order && edges.bottom > top && edges.top < bottom;
    });
  }

  get #below() {
    return this.#scroller.scrollHeight - this.#scroller.scrollTop - this.#scroller.clientHeight;
  }

  /** Only scrolling back ends the following. A picture that has loaded also moves the end away. */
  #noteScroll() {
    const { scrollTop } = this.#scroller;
    if (this.#below > atEndPx && scrollTop < this.#lastTop) this.#following = false;
    this.#lastTop = scrollTop;
  }

  #resized() {
    this.#noteScroll();
    if (this.#following) this.#scroller.scrollTop = this.#scroller.scrollHeight;
  }

  #scrolled() {
    const { timeline } = this;
    const { scrollTop, clientHeight } = this.#scroller;
    this.#noteScroll();
    this.markRead();
    if (this.#move || !clientHeight) return;
    const wasFollowing = this.#following;
    this.#following ||= this.#below <= atEndPx && !timeline.hasNewer;
    this.#down.hidden = this.#following;
    if (this.#following) timeline.toEnd();
    else timeline.hold();
    if (timeline.hasNewer && this.#below < clientHeight) this.#move = () => timeline.newer();
    else if (timeline.hasOlder && scrollTop < clientHeight && !this.#following) this.#move = () => timeline.older();
    if (this.#move || this.#following !== wasFollowing) this.refresh();
  }

  async #markRead() {
    const { id, conversation } = this.timeline;
    if (!document.hasFocus() || !isUncovered(this.view) || !conversation?.unread) return;
    const through = readThrough(this.timeline.messages, this.#visible().map((item) => Number(item.dataset.order)));
    if (through > conversation.read) await post(address(`${conversationPath(id)}/read`, { through }));
  }

  #parts() {
    const { id, conversation, unsent, readAt, hasNewer, hasOlder } = this.timeline;
    const messages = merged(this.timeline.messages);
    const { read, last } = this.#opened;
    const wereUnread = this.#opened.unread ? messages.filter(({ incoming, order }) => incoming && !incoming.to && order > read && order <= last) : [];
    // Some may have been deleted since. Those beyond the page can't be counted again.
    const [firstUnread, unread] = [wereUnread[0], hasNewer ? this.#opened.unread : wereUnread.length];
    const gapsBefore = this.#placeGaps();
    /** @type {(Part | false | undefined)[]} */
    const parts = messages.flatMap((message, i) => {
      const [today, previous] = [day(timeOf(message)), messages[i - 1]];
      const newDay = !previous || day(timeOf(previous)) !== today;
      return [
        newDay && note("day", today, message.order),
        gapNote(id, gapsBefore.get(message), message.order),
        message === firstUnread && (i > 0 || !hasOlder) && note("divider", count(words.unread, unread), 0),
        message.incoming?.key_changed && note("new-key", newDevice(message), message.order),
        messagePart(message, !newDay && previous.incoming?.from === message.incoming?.from, this.context),
      ];
    });
    if (hasNewer) return parts;
    parts.push(gapNote(id, gapsBefore.get(undefined), 0));
    parts.push(...this.context.sender.waiting(id, unsent, readAt).map((waiting) => unsentPart(waiting, this.context)));
    if (parts.some(Boolean)) return parts;
    return [this.#problem ? note("failed", this.#problem, 0) : conversation && note("empty", words.emptyConversation, 0)];
  }

  /** @returns {Map<Message | undefined, Gap[]>} the gaps, by the message that follows each, or undefined for the end */
  #placeGaps() {
    const { gaps, messages, hasOlder } = this.timeline;
    const received = messages.filter((message) => message.incoming);
    const places = new Map();
    for (const gap of gaps) {
      const next = received.find(({ incoming }) => incoming && incoming.pos > gap.after);
      places.set(next, [...(places.get(next) ?? []), gap]);
    }
    if (hasOlder) places.delete(received[0]); // it may lie further back
    return places;
  }
}

/**
 * @param {string} id of the conversation
 * @param {Gap[] | undefined} gaps
 * @param {number} order
 */
function gapNote(id, gaps, order) {
  if (!gaps) return undefined;
  if (isTeam(id)) return note("gap", fill(words.teamGap, { name: [...new Set(gaps.map((gap) => gap.from))].join(", ") }), order);
  return note("gap", gaps.every((gap) => gap.unsure) ? words.unsureGap : words.gap, order);
}

/**
 * @param {string} kind
 * @param {string} content
 * @param {number} order
 * @returns {Part}
 */
const note = (kind, content, order) => ({ key: [kind, content, order], make: () => element("li", { className: `note ${kind}` }, content) });

/** @param {Message} message the first from some device */
function newDevice({ incoming, display_name, desk_name }) {
  const { from = "", device = from } = incoming ?? {};
  return from === status.address ? fill(words.ownNewDevice, { device }) : fill(words.newKey, { name: nameOf(from, display_name, desk_name) });
}
