// The search field above the list, which finds people, teams and messages.

import { address, call, mailOf, maxBody } from "./api.js";
import { avatar, box, button, element, icon, iconButton, setChildren, text } from "./dom.js";
import { briefly, fill, gist, timeOf } from "./format.js";
import { sleep } from "./pace.js";
import { findExactly, findPeople, personRow } from "./people.js";
import { go } from "./route.js";
import { attempt } from "./sheet.js";
import { explain, words } from "./words.js";

/** @import {Conversation, Message} from "./api.js" */

const pageSize = 30;
/** A search reads all of the mail, so it waits for a pause in the typing. */
const pauseMs = 150;

export class Search {
  #input = element("input", { id: "search", type: "search", placeholder: words.search, ariaLabel: words.search, autocapitalize: "none", autocomplete: "off" });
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
    setChildren(this.#scope, box("lines", fill(words.searchingIn, { name: conversation.display_name })), iconButton("close", words.close, () => this.clear()));
    this.#run();
    this.#input.focus();
  }

  /** Drops the hits that the device no longer has. @param {Set<string>} removed conversation/order */
  forget(removed) {
    for (const row of this.#messages.querySelectorAll("button")) if (removed.has(row.value)) row.remove();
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

  async #openTyped() {
    const exact = await findExactly(this.#input.value, true);
    if (exact) this.#open(exact.id);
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
    setChildren(this.#people, found.length > 0 && element("h3", {}, words.people), ...found.map((person) => personRow(person, () => this.#open(person.id))));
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
  const id = message.conversation;
  const name = (message.incoming?.from === id && message.display_name) || id.split("@")[0];
  const body = mailOf(message).body || gist(message);
  const word = typed.toLowerCase().split(/\s+/).find((each) => body.toLowerCase().includes(each)) ?? "";
  const at = word ? body.toLowerCase().indexOf(word) : -1;
  const excerpt = at < 0 ? [gist(message)] : [
    (at > 16 ? "…" : "") + body.slice(Math.max(at - 16, 0), at),
    element("mark", {}, body.slice(at, at + word.length)),
    body.slice(at + word.length, at + 200),
  ];
  return element("button", { type: "button", className: "row hit", value: `${id}/${message.order}`, onclick: () => go(id, message.order) },
    avatar(id, name),
    box("lines", box("line", text("who", name), text("when", briefly(timeOf(message)))), element("bdi", { className: "last" }, ...excerpt)));
}
