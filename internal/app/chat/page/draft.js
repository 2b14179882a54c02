// Keeps what is in the message field and the device's draft the same. A write names the draft that it
// replaces, and a field with changes of its own is never overwritten, so no tab undoes another's work.

import { Refusal, address, call, conversationPath } from "./api.js";
import { fill } from "./format.js";
import { toast } from "./sheet.js";
import { explain, words } from "./words.js";

/** @import {Draft} from "./api.js" */

const pauseMs = 300;
/** A browser finishes a request after its page has closed only if the body is under 64 KiB. */
const keepaliveChars = 16_000;
const maxDraftBytes = 1 << 20;

/** @type {Promise<unknown>} */
let writes = Promise.resolve();

/**
 * Runs calls that touch drafts or timers one at a time, so that an old one never lands on a newer.
 * @template T
 * @param {() => Promise<T>} work
 */
export function inTurn(work) {
  const done = writes.then(work);
  writes = done.catch(() => {});
  return done;
}

/** Resolves once the device has answered every write so far. */
export const draftsWritten = () => writes;

/**
 * Joins two texts that were made from one. It keeps all of theirs, and what mine has added.
 * @param {string} base
 * @param {string} mine
 * @param {string} theirs
 */
export function merge(base, mine, theirs) {
  if (theirs === base || theirs === mine) return mine;
  const [was, is] = [[...base], [...mine]];
  const shortest = Math.min(was.length, is.length);
  let [head, tail] = [0, 0];
  while (head < shortest && was[head] === is[head]) head++;
  while (head + tail < shortest && was.at(-1 - tail) === is.at(-1 - tail)) tail++;
  return [theirs, is.slice(head, is.length - tail).join("")].filter(Boolean).join("\n");
}

export class DraftWriter {
  /** @type {Draft | undefined} what the field holds */
  #shown;
  /** @type {Draft | undefined} the same, until the device has it */
  #unsaved;
  /** @type {Draft | undefined} what the device was last known to have */
  #known;
  /** The text that the field's changes were made to. */
  #base = "";
  /** @type {Set<string | undefined>} the ids and tags of the drafts that the field has gone on from, any of which the device may have */
  #past = new Set();
  /** @type {string | undefined} the id of the last write, until the device is known to have taken it */
  #unanswered;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  #edits = 0;
  #sends = 0;
  #tooLong = false;
  /** Whether the last try to save has failed. */
  hasFailed = false;

  /**
   * @param {string} id
   * @param {(theirs: Draft | undefined, base?: string) => void} take puts a draft that was written elsewhere in the field. With a base, the field has changes to keep
   */
  constructor(id, take) {
    this.id = id;
    this.take = take;
  }

  /**
   * Says whether closing the page now could lose some of the text.
   * @param {boolean} isStalled whether the device has ceased to answer
   */
  isAtRisk(isStalled) {
    const unsaved = this.#unsaved?.body.length ?? 0;
    return this.#tooLong || unsaved >= keepaliveChars || (unsaved > 0 && (isStalled || this.hasFailed));
  }

  /** @param {Draft} draft */
  edit(draft) {
    // A text that the device can't keep counts as a missing part, so that no older one stands for it.
    const tooLong = new Blob([draft.body]).size > maxDraftBytes;
    if (tooLong && !this.#tooLong) toast(words.draftTooLong);
    this.#tooLong = tooLong;
    const kept = tooLong ? { ...draft, body: "", unkept: (draft.unkept ?? 0) + 1 } : draft;
    this.#unsaved = this.#shown = { ...kept, id: crypto.randomUUID() };
    this.#edits++;
    this.#timer ??= setTimeout(() => this.flush(), pauseMs);
  }

  /** Resolves once the device has the field's draft, and fails if it does not take it. */
  save() {
    clearTimeout(this.#timer);
    this.#timer = undefined;
    const saved = inTurn(async () => {
      while (this.#unsaved && !(await this.#write(this.#unsaved))) {
        const [{ draft }] = await call(conversationPath(this.id));
        this.#learn(draft);
      }
    });
    saved.then(() => (this.hasFailed = false), () => (this.hasFailed = true));
    return saved;
  }

  async flush() {
    await this.save().catch((error) => toast(fill(words.draftNotSaved, { reason: explain(error) })));
  }

  /** Gives the device the field's draft at once, since a page that is closing can wait for no earlier write. */
  leave() {
    if (this.#unsaved) this.#write(this.#unsaved).catch(() => {});
  }

  /**
   * Returns the id under which a text goes from any tab, if it is the draft's.
   * @param {string} body
   */
  idOf(body) {
    return this.#shown?.body === body ? this.#shown.id : undefined;
  }

  /** Follows the sending of what the field held. Returns the ids and tags of the drafts that the message ends. */
  handOver() {
    this.#past.add(this.#known?.tag);
    this.#shown = this.#unsaved = undefined;
    this.#base = "";
    this.#tooLong = false;
    this.#sends++;
    return [...this.#past].filter((name) => name !== undefined);
  }

  /**
   * Says whether the device took a draft. It does not if it has another than the one that is known here.
   * @param {Draft} draft
   */
  async #write(draft) {
    const { id, body, reply_to, unkept } = draft;
    const url = address(`${conversationPath(this.id)}/draft`, { id, reply_to, unkept: unkept || undefined, replaces: this.#known?.tag ?? "none", or_id: this.#unanswered });
    this.#unanswered = id;
    const sends = this.#sends;
    this.#past.add(id);
    this.#edits++;
    try {
      [{ draft: this.#known }] = await call(url, { method: "PUT", body, keepalive: body.length < keepaliveChars });
    } catch (error) {
      if (error instanceof Refusal && error.code === "draft_changed") return false;
      throw error;
    }
    if (this.#unanswered === id) this.#unanswered = undefined;
    this.#past = new Set([id]);
    if (sends === this.#sends) this.#base = body;
    if (draft === this.#unsaved) this.#unsaved = undefined;
    return true;
  }

  /** Call this before reading the device's draft, and give the result what was read. */
  watch() {
    const edits = this.#edits;
    return (/** @type {Draft | undefined} */ draft) => {
      if (edits === this.#edits && !this.#unsaved && !this.#tooLong) this.#learn(draft);
    };
  }

  /** @param {Draft} [theirs] */
  #learn(theirs) {
    if (theirs?.tag === this.#known?.tag) return;
    this.#known = theirs;
    if (theirs && [theirs.id, theirs.tag].some((name) => name && this.#past.has(name))) return;
    const base = this.#base;
    [this.#shown, this.#base] = [theirs, theirs?.body ?? ""];
    this.take(theirs && { ...theirs, unkept: (theirs.unkept ?? 0) - Number(this.#tooLong) }, this.#unsaved && base);
  }
}
