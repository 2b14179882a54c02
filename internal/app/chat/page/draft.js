// Keeps what is in the message field and the device's draft the same.

import { address, call, conversationPath } from "./api.js";
import { fill } from "./format.js";
import { toast } from "./sheet.js";
import { explain, words } from "./words.js";

/** @import {Draft} from "./api.js" */

const pauseMs = 300;
/** A browser finishes a request after its page has closed only if the body is under 64 KiB. */
const keepaliveChars = 16_000;
const maxDraftBytes = 64 << 10;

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

export class DraftWriter {
  /** @type {Draft | undefined} */
  #unsaved;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  #edits = 0;
  #saved = 0;
  /** @type {Draft | undefined} what the field holds */
  #shown;
  /** @type {Draft | undefined} what the device was last known to have */
  known;
  /** @type {(string | undefined)[]} the ids of later writes, any of which the device may have kept without saying so */
  #unanswered = [];
  #tooLong = false;

  /** @param {string} id */
  constructor(id) {
    this.id = id;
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

  async flush() {
    await this.#write().catch((error) => toast(fill(words.draftNotSaved, { reason: explain(error) })));
  }

  /** @param {Draft} [draft] the device's, which the field now holds */
  adopt(draft) {
    this.#shown = draft;
  }

  /**
   * Returns the id under which a text goes from any tab, if it is the draft's.
   * @param {string} body
   */
  idOf(body) {
    return this.#shown?.body === body ? this.#shown.id : undefined;
  }

  /** Writes the draft of a message that is being sent, which from now on stands for it. Resolves to what names the drafts that the device may have. */
  async handOver() {
    const edits = this.#edits;
    if (this.#saved !== edits) this.#unsaved = this.#shown; // its last write may have failed
    this.#shown = undefined;
    await this.#write().catch(() => {});
    this.#saved = Math.max(this.#saved, edits);
    return { ends_draft: this.known?.tag, unanswered: this.#unanswered.splice(0) };
  }

  async #write() {
    const [draft, edits] = [this.#unsaved, this.#edits];
    clearTimeout(this.#timer);
    this.#unsaved = this.#timer = undefined;
    if (!draft) return writes;
    const url = address(`${conversationPath(this.id)}/draft`, { id: draft.id, reply_to: draft.reply_to, unkept: draft.unkept || undefined });
    return inTurn(async () => {
      this.#unanswered.push(draft.id);
      const [conversation] = await call(url, { method: "PUT", body: draft.body, keepalive: draft.body.length < keepaliveChars });
      [this.#saved, this.known, this.#unanswered] = [edits, conversation.draft, []];
    });
  }

  /** Call this before reading the device's draft. The result says whether what was read is still the newest. */
  watch() {
    const saved = this.#saved;
    return () => saved === this.#edits;
  }

  /**
   * Notes the device's draft, and says whether something other than this writer has changed it.
   * @param {Draft} [draft]
   */
  isNews(draft) {
    const before = this.known;
    this.known = draft;
    return draft?.tag !== before?.tag;
  }
}
