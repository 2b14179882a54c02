// The search field above the list, which finds people, teams and messages.

import { address, call, mailOf, maxBody } from "./api.js";
import { seek } from "./content.js";
import { offerDirectory } from "./directory.js";
import { box, button, element, icon, iconButton, setChildren, text } from "./dom.js";
import { boundary, briefly, fill, firstLine, gist, inOwnWords, timeOf } from "./format.js";
import { avatar, nameOf, who, whoIs } from "./names.js";
import { belonging } from "./origin.js";
import { sleep } from "./pace.js";
import { findExactly, findPeople, personRow } from "./people.js";
import { go } from "./route.js";
import { attempt } from "./sheet.js";
import { explain, words } from "./words.js";

/** @import {Conversation, Message} from "./api.js" */
/** @import {Person} from "./people.js" */

const pageSize = 30;
/** A search reads all of the mail, so it waits for a pause in the typing. */
const pauseMs = 150;

export class Search {
  #input = element("input", { id: "search", type: "search", placeholder: words.search, ariaLabel: words.search, autocapitalize: "none" });
  #scope = box("chip");
  #people = box("");
  #messages = box("");
  #running = new AbortController();
  /** @type {Conversation | undefined} */
  #within;

  field = box("search", icon("search"), this.#input);
  results = element("div", { id: "results", hidden: true }, this.#scope, this.#people, this.#messages);

  constructor() {
    this.#input.oninput = () => this.#run();
    this.#input.onkeydown = (event) => {
      if (event.key === "Enter" && !event.isComposing && !this.#within) attempt(() => this.#openTyped());
      if (event.key === "Escape") this.clear();
    };
  }

  /** @param {Conversation} conversation */
  within(conversation) {
    this.#within = conversation;
    setChildren(this.#scope, box("lines", fill(words.searchingIn, { name: nameOf(conversation.id, conversation.display_name, conversation.desk_name) })), iconButton("close", words.close, () => this.clear()));
    this.#run();
    this.#input.focus();
  }

  /** Drops the hits that the device no longer has. @param {Set<string>} removed conversation/order */
  forget(removed) {
    const gone = [...this.#messages.querySelectorAll("button")].filter((row) => removed.has(row.value));
    for (const row of gone) row.remove();
    if (gone.length && !this.#messages.querySelector(".hit")) this.#run();
  }

  /** Searches again if a hit is part of a roll call, since one of those has opened or ended. */
  followRollCalls() {
    if (this.#messages.querySelector(".belonging")) this.#run();
  }

  clear() {
    this.#input.value = "";
    this.#within = undefined;
    this.#scope.replaceChildren();
    this.#run();
  }

  /** @param {string} id */
  #open(id) {
    this.clear();
    go(id);
  }

  /** Any word could be a device's name. So Enter takes it for a new one only if it finds nothing else. */
  async #openTyped() {
    const typed = this.#input.value;
    const exact = await findExactly(typed, true);
    const others = exact?.isNew ? await Promise.all([findPeople(typed, undefined, true), call(address("v1/search", { q: typed, limit: 1, max_body: 0 }))]) : [];
    if (exact && others.flat().length <= 1 && typed === this.#input.value) this.#open(exact.id);
  }

  async #run() {
    this.#running.abort();
    const { signal } = (this.#running = new AbortController());
    const typed = this.#input.value.trim();
    this.results.hidden = !typed && !this.#within;
    if (!typed || this.#within) this.#people.replaceChildren();
    setChildren(this.#messages, typed && element("p", { className: "hint" }, words.searching));
    if (!typed) return;
    try {
      await Promise.all([this.#within || this.#findPeople(typed, signal), this.#findMessages(typed, signal)]);
    } catch (error) {
      if (!signal.aborted) setChildren(this.#messages, element("p", { className: "hint" }, explain(error)));
    }
  }

  /**
   * @param {string} typed
   * @param {AbortSignal} signal
   */
  async #findPeople(typed, signal) {
    const found = await findPeople(typed, signal, true);
    signal.throwIfAborted();
    const row = (/** @type {Person} */ person) => personRow(person, () => this.#open(person.id));
    setChildren(this.#people, found.length > 0 && element("h3", {}, words.people), ...found.map(row),
      offerDirectory(typed, row) || (found.every(({ isNew }) => isNew) && element("p", { className: "hint" }, words.strangerNote)));
  }

  /**
   * @param {string} q
   * @param {AbortSignal} signal
   * @param {number} [before]
   */
  async #findMessages(q, signal, before) {
    await sleep(pauseMs);
    /** @type {Message[]} */
    const found = await call(address("v1/search", { q, before, conversation: this.#within?.id, limit: pageSize, max_body: maxBody }), { signal });
    signal.throwIfAborted();
    if (!before) setChildren(this.#messages, found.length ? element("h3", {}, words.messages) : element("p", { className: "hint" }, words.nothingFound));
    this.#messages.append(...found.map((message) => hitRow(message, q)));
    if (found.length < pageSize) return;
    const more = button(words.showMore, () => {
      more.remove();
      attempt(() => this.#findMessages(q, signal, found.at(-1)?.order));
    });
    this.#messages.append(more);
  }
}

/**
 * @param {Message} message
 * @param {string} typed
 */
function hitRow(message, typed) {
  const { conversation: id, incoming, display_name, desk_name, excerpt: around, rollcall, order } = message;
  const body = inOwnWords(rollcall, mailOf(message).body || around || gist(message));
  const found = new RegExp(typed.split(/\s+/).map((word) => word.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&")).join("|"), "iu").exec(body);
  const start = boundary(body, (found?.index ?? 0) - 16);
  const excerpt = !found ? [firstLine(body)] : [
    (start > 0 ? "…" : "") + body.slice(start, found.index),
    element("mark", {}, found[0]),
    firstLine(body.slice(found.index + found[0].length)),
  ];
  const isFromPeer = incoming?.from === id && !incoming.to;
  const onclick = () => {
    seek(around?.replace(/^…/, "") ?? (found ? body.slice(found.index) : ""));
    go(id, order);
  };
  return element("button", { type: "button", className: "row hit", value: `${id}/${order}`, onclick },
    avatar(id),
    box("lines",
      box("line", isFromPeer ? who(id, display_name, desk_name) : whoIs(id), text("when", briefly(timeOf(message)))),
      !isFromPeer && box("line by", incoming && !incoming.to ? who(incoming.from, display_name, desk_name) : text("who", words.you)),
      element("bdi", { className: "last" }, ...excerpt),
      incoming?.unlisted && box("remark", words.unlisted),
      rollcall && belonging(rollcall)));
}
