// Hands what the user writes to the device. Each message has an id, so the call can be repeated
// until the device answers, even after a reload, and the message is still sent once.
//
// Until it is stored, a message is also its conversation's draft, unless the user has begun another.
// The device erases that draft, and no other, as it stores the message, so it has exactly one of the two.

import { Refusal, address, call, conversationPath, erase, isTeam, post } from "./api.js";
import { inTurn } from "./draft.js";
import { fill } from "./format.js";
import { sleep } from "./pace.js";
import { status } from "./status.js";
import { explain, words } from "./words.js";

/** @import {Conversation, Draft, Message} from "./api.js" */
/**
 * @typedef {{file: File, preview?: string, ready?: Promise<unknown>, failure?: string}} Upload ready ends its reduction
 * @typedef {{to: string, body: string, files: Upload[], location?: string, reply_to?: string, expires_in?: string,
 *   after: number, id?: string} & Drafts} Written after is the order of the conversation's newest message at the time
 * @typedef {{ends_draft?: string, unanswered?: (string | undefined)[]}} Drafts the tag of the last draft that the device confirmed, and the ids of later ones
 * @typedef {Written & {id: string, stored?: boolean, offered?: string[], lostFiles?: number, stalled?: string,
 *   refusal?: {code: string, reason: string}}} Unsent stalled says why a message that is still being tried has not gone,
 *   and offered has the names of its files once the device may have it
 */

const retryMs = 1000;
/** How often a message may fail, while the device answers other calls, before it makes way. */
const mostFailures = 3;
/** A tab's storage takes only a little text. */
const mostRemembered = 200_000;

/** @param {Unsent} message */
const outlastsReload = ({ files, body }) => !files.length && body.length < mostRemembered;

/**
 * Says whether a draft is the one that a message was sent from.
 * @param {Draft | undefined} draft
 * @param {Unsent} message
 */
export const standsFor = (draft, { id, ends_draft, unanswered = [] }) => !!draft && (draft.id === id || draft.tag === ends_draft || unanswered.includes(draft.id));

/**
 * Says whether a message that the device shows is one for which it has not answered.
 * @param {Message} message
 * @param {Unsent} unsent
 */
function isSame({ order, outgoing }, { after, body, offered }) {
  if (!offered || !outgoing || order <= after) return false;
  const sameText = outgoing.body === undefined ? outgoing.size === new Blob([body]).size : outgoing.body === body;
  return sameText && JSON.stringify(outgoing.attachments?.map(({ name }) => name) ?? []) === JSON.stringify(offered);
}

export class Sender {
  #storageKey = `unsent ${status.key}`;
  /** @type {Unsent[]} the oldest first */
  #unsent = JSON.parse(sessionStorage.getItem(this.#storageKey) ?? "[]");
  #busy = false;

  /** @param {() => Promise<void>} changed resolves once the page shows what the device has */
  constructor(changed) {
    this.changed = changed;
    for (const message of this.#unsent) if (message.lostFiles) message.refusal = { code: "files_lost", reason: words.filesLost };
    addEventListener("beforeunload", (event) => {
      if (this.#unsent.some((message) => !message.stored && !outlastsReload(message))) event.preventDefault();
    });
  }

  /**
   * Returns a conversation's unsent messages, but for any that the device shows before it has answered.
   * @param {string} to
   * @param {Message[]} shown
   */
  waiting(to, shown) {
    const isShown = (/** @type {Unsent} */ unsent) => shown.some((message) => isSame(message, unsent));
    for (const message of this.#unsent) if (message.to === to && (message.lostFiles || message.refusal) && isShown(message)) this.#drop(message);
    return this.#unsent.filter((message) => message.to === to && (message.refusal || message.stalled || !isShown(message)));
  }

  /**
   * @param {Written} written
   * @param {Promise<Drafts>} [drafts] once its draft has been written, or has failed
   */
  add(written, drafts) {
    /** @type {Unsent} */
    const message = { ...written, id: written.id ?? crypto.randomUUID(), stalled: this.#unsent.find(({ stalled }) => stalled) && words.notStored };
    drafts?.then((named) => {
      Object.assign(message, named);
      this.#remember();
    });
    this.#unsent.push(message);
    this.resume(true);
  }

  /**
   * Says whether a conversation's draft stands for a message that this tab is sending.
   * @param {string} to
   * @param {Draft} [draft]
   */
  isUnsent(to, draft) {
    return this.#unsent.some((message) => message.to === to && standsFor(draft, message));
  }

  /** @param {Unsent} message */
  retry(message) {
    message.refusal = undefined;
    this.resume(true);
  }

  /** @param {Unsent} message */
  forget(message) {
    this.#drop(message);
    this.changed();
  }

  /** @param {Unsent} message */
  #drop(message) {
    this.#unsent = this.#unsent.filter((other) => other !== message);
    this.#remember();
  }

  /** @param {string} to a conversation that has been deleted */
  forgetRefused(to) {
    for (const message of this.#unsent) if (message.to === to && message.refusal) this.forget(message);
  }

  /**
   * Sends what can go. A refusal for an expired roster ends with the expiry, and before any other message is tried.
   * @param {boolean} [renewed] may be so
   */
  resume(renewed = !status.expired) {
    for (const message of this.#unsent) if (renewed && message.refusal?.code === "expired") message.refusal = undefined;
    if (!this.#busy) this.#sendAll();
    this.changed();
    this.#remember();
  }

  /** Sends one message at a time, so that they keep their order. */
  async #sendAll() {
    this.#busy = true;
    for (let message; (message = this.#unsent.find(({ refusal, stored }) => !refusal && !stored)); ) {
      await this.#sendOne(message);
      // A renewal may come at any moment, and the later ones must not pass this one then.
      if (message.refusal?.code === "expired") for (const later of this.#unsent) if (!later.stored && !later.offered) later.refusal ??= message.refusal;
      this.#remember();
    }
    this.#busy = false;
  }

  /** @param {Unsent} message */
  async #sendOne(message) {
    for (let failures = 0; !message.stored && !message.refusal; ) {
      let asked = false;
      try {
        await submit(message, () => {
          asked = true;
          message.offered = message.files.map(({ file }) => file.name);
          this.#remember();
        });
        message.stored = true;
      } catch (error) {
        const refusal = await refusalOf(message, error);
        if (refusal && asked) message.offered = undefined; // a refused file says nothing of an earlier try
        const deviceAnswers = refusal || (!(error instanceof Refusal) && (await call("v1/status").then(() => true, () => false)));
        if (refusal || (deviceAnswers && ++failures >= mostFailures)) message.refusal = refusal ?? { code: "failed", reason: words.sendFailed };
        else await this.#stall(error, !deviceAnswers);
      }
    }
    for (const other of this.#unsent) other.stalled = undefined;
    const shown = this.changed();
    if (message.stored) shown.then(() => this.forget(message));
  }

  /**
   * @param {unknown} error
   * @param {boolean} holdsUpAll
   */
  async #stall(error, holdsUpAll) {
    if (holdsUpAll) for (const message of this.#unsent) message.stalled = error instanceof Refusal && error.code === "unwritten" ? explain(error) : words.notStored;
    this.changed();
    await sleep(retryMs);
  }

  /** A reload loses files, so their message comes back as not sent. */
  #remember() {
    const kept = this.#unsent.filter((message) => !message.stored && message.body.length < mostRemembered);
    const records = kept.map((message) => ({ ...message, files: [], lostFiles: message.lostFiles ?? message.files.length, stalled: undefined }));
    sessionStorage.setItem(this.#storageKey, JSON.stringify(records));
  }
}

/**
 * Says why trying again would not help, if that is so.
 * @param {Unsent} message
 * @param {unknown} error
 */
async function refusalOf({ files }, error) {
  if (error instanceof Refusal) return error.final ? { code: error.code, reason: explain(error) } : undefined;
  for (const { file, failure } of files) {
    // A browser reads a file only as it was when it was chosen.
    const reason = failure ?? (await file.slice(0, 1).arrayBuffer().then(() => "", () => fill(words.fileChanged, { name: file.name })));
    if (reason) return { code: "unreadable", reason };
  }
  return undefined;
}

/**
 * A message disappears by the timer that it was written under, or by its conversation's if that is shorter.
 * @param {Unsent} message
 * @param {string} [timer]
 */
function lifeOf({ expires_in }, timer) {
  return [expires_in, timer].filter((life) => !!life).sort((a = "", b = "") => parseInt(a) - parseInt(b))[0];
}

/**
 * Resolves once the device has stored a message.
 * @param {Unsent} message
 * @param {() => void} offering is called before the call that may store it
 */
async function submit(message, offering) {
  const { id, to, body, files, location, reply_to } = message;
  /** @type {string[]} */
  const tokens = [];
  try {
    for (const upload of files) {
      await upload.ready;
      if (upload.failure) throw new Error(upload.failure);
      const { file, preview } = upload;
      const init = { method: "POST", body: file, headers: { "Send-Id": encodeURIComponent(id) } }; // so that a repeat needs no room
      const [{ token }] = await call(address("v1/attachments", { name: file.name, type: file.type, preview }), init);
      tokens.push(token);
    }
    await inTurn(async () => {
      /** @type {Conversation[]} */
      const [{ timer, draft }] = await call(conversationPath(to));
      const ends_draft = standsFor(draft, message) ? draft?.tag : message.ends_draft;
      const terms = { id, attach: tokens.join(","), location, reply_to, expires_in: lifeOf(message, timer), wait: "queued", lookup: "false" };
      offering();
      const answer = await post(address("v1/send", { [isTeam(to) ? "team" : "to"]: to, ...terms, ends_draft }), body);
      if (!answer.length) throw new Error("the answer was cut short");
    });
  } catch (error) {
    await Promise.allSettled(tokens.map((token) => erase(`v1/attachments/${token}`)));
    // Only an earlier try, or another tab with the same draft, can have used the id. A try's files were sealed under other keys.
    if (!(error instanceof Refusal && error.code === "id_reused")) throw error;
  }
}
