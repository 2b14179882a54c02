// Hands what the user writes to the device. The device first keeps a message as unsent, then takes its
// files, and then sends it. Each step is safe to repeat. So this tab has the only copy just while the
// device does not answer, and whatever goes wrong later leaves the message unsent where every tab shows it.

import { Refusal, address, call, conversationPath, erase, post, unsentPath } from "./api.js";
import { inTurn } from "./draft.js";
import { fill } from "./format.js";
import { isLocked } from "./lock.js";
import { sleep } from "./pace.js";
import { seal, unseal } from "./sealed.js";
import { status } from "./status.js";
import { explain, words } from "./words.js";

/** @import {Conversation, Unsent} from "./api.js" */
/**
 * @typedef {{file: File, preview?: string, original?: boolean, ready?: Promise<unknown>, failure?: string}} Upload ready ends its reduction
 * @typedef {{to: string, body: string, files: Upload[], location?: string, reply_to?: string, expires_in?: string,
 *   id?: string, drafts?: string[], wasWarned?: boolean}} Written drafts has the ids and tags of those that it was written in.
 *   Unless its writer wasWarned of a new key, the device looks for one first
 * @typedef {Written & {id: string, unkept: number, keptAt?: number, isDone?: boolean, failure?: string}} Handover a message that this
 *   tab is handing over. It has keptAt once the device has it, and a failure once the tab has given up
 * @typedef {{to: string, id: string, kept?: Unsent, handover?: Handover}} Waiting an unsent message, as the device and this tab have it
 */

const storageKey = "unsent";
const retryMs = 1000;
/** How often a step may fail, while the device answers other calls, before its message makes way. */
const mostFailures = 3;
/** A tab's storage takes only a little text. */
const mostRemembered = 200_000;

/** @param {unknown} error */
const isGone = (error) => error instanceof Refusal && ["id_reused", "no_unsent"].includes(error.code);

export class Sender {
  /** @type {Handover[]} the oldest first */
  #handovers = [];
  /** Messages are kept one at a time, and started one at a time in each conversation, so that they keep their order. */
  #keeping = Promise.resolve();
  /** @type {Map<string, Promise<unknown>>} */
  #sending = new Map();
  /** The last write to the tab's storage. */
  #remembered = Promise.resolve();
  /** Why nothing is getting through to the device, if that is so. */
  stalled = "";

  /** @param {() => Promise<unknown>} changed resolves once the page shows what the device has */
  constructor(changed) {
    this.changed = changed;
    addEventListener("beforeunload", (event) => {
      if (this.#handovers.some(({ isDone }) => !isDone)) event.preventDefault();
    });
  }

  /** Gives the device what this tab held when it was reloaded. That stays unsent, since the user may have sent it from another tab. */
  async recover() {
    const plainKey = `unsent ${status.key}`; // release 4.0.0 did not encrypt them
    /** @type {Handover[]} */
    const left = (await unseal("device", sessionStorage.getItem(storageKey))) ?? JSON.parse(sessionStorage.getItem(plainKey) ?? "[]");
    for (const message of left) this.#start(message, async () => {});
    this.#remembered.then(() => sessionStorage.removeItem(plainKey));
  }

  /**
   * Resolves once the device has all of the message, or this tab shows it as not sent.
   * @param {Written} written
   */
  async add(written) {
    this.#send({ ...written, id: written.id ?? crypto.randomUUID(), unkept: written.files.length });
    await this.#sending.get(written.to);
  }

  /** @param {Waiting} waiting */
  retry({ to, id, kept, handover }) {
    this.#handovers = this.#handovers.filter((other) => other !== handover);
    const wasWarned = kept?.key_changed || handover?.wasWarned;
    this.#send(handover ? { ...handover, failure: undefined, wasWarned } : { to, id, body: kept?.body ?? "", files: [], unkept: 0, keptAt: 0, wasWarned });
  }

  /** @param {Waiting} waiting */
  async discard({ to, id, handover }) {
    await erase(unsentPath(to, id)).catch((error) => isGone(error) || Promise.reject(error));
    if (handover) this.#drop(handover);
  }

  /** @param {string} to a conversation that has been deleted */
  forgetFailed(to) {
    for (const message of this.#handovers) if (message.to === to && message.failure) this.#drop(message);
  }

  /**
   * Returns a conversation's unsent messages.
   * @param {string} to
   * @param {Unsent[]} kept those that the device had
   * @param {number} readAt when it was asked for them
   * @returns {Waiting[]}
   */
  waiting(to, kept, readAt) {
    const handovers = new Map(this.#handovers.filter((message) => message.to === to).map((message) => [message.id, message]));
    const listed = kept.map((each) => ({ to, id: each.id, kept: each, handover: handovers.get(each.id) }));
    for (const { id } of kept) handovers.delete(id);
    // One that the device had kept before it was asked, and did not list, has been sent or deleted.
    for (const message of handovers.values()) if (message.failure && (message.keptAt ?? Infinity) < readAt) this.#drop(message);
    const unlisted = [...handovers.values()].filter(({ keptAt = Infinity }) => keptAt >= readAt);
    return [...listed, ...unlisted.map((handover) => ({ to, id: handover.id, handover }))];
  }

  /** @param {string} to */
  countMoving(to) {
    return this.#handovers.filter((message) => message.to === to && !message.failure).length;
  }

  /** The messages that the device's list of conversations may not tell of. */
  get stranded() {
    return this.#handovers.filter(({ keptAt, isDone, failure }) => (this.stalled && !isDone) || (failure && keptAt === undefined));
  }

  /** @param {string} reason or none, once the device answers again */
  stall(reason) {
    if (reason === this.stalled) return;
    this.stalled = reason;
    if (this.#handovers.length) this.changed();
  }

  /** @param {Handover} message */
  #send(message) {
    const before = this.#sending.get(message.to);
    const started = new Promise((letNextStart) => {
      this.#start(message, async () => {
        await before;
        if (message.files.length) await this.#persist(message, upload);
        await this.#persist(message, release);
        letNextStart(undefined);
        await this.#persist(message, awaitOutcome);
      }).then(letNextStart);
    });
    this.#sending.set(message.to, Promise.all([before, started]));
  }

  /**
   * @param {Handover} message
   * @param {() => Promise<void>} next follows once the device has kept it
   */
  async #start(message, next) {
    this.#handovers.push(message);
    this.#remember();
    this.changed();
    const kept = this.#keeping.then(() => this.#keep(message));
    this.#keeping = kept.catch(() => {});
    try {
      await kept;
      await next();
    } catch (error) {
      if (!isGone(error)) message.failure = explain(error);
    }
    message.isDone = !message.failure;
    const shown = this.changed();
    if (message.isDone) shown.then(() => this.#drop(message));
  }

  /** @param {Handover} message */
  async #keep(message) {
    if (message.keptAt !== undefined) return;
    await this.#persist(message, keep);
    message.keptAt = performance.now();
    this.#remember();
  }

  /**
   * Repeats a step until it works, or throws why trying again would not help.
   * @param {Handover} message
   * @param {(message: Handover) => Promise<unknown>} step
   */
  async #persist(message, step) {
    for (let failures = 0; ; await sleep(retryMs)) {
      try {
        await step(message);
        return this.stall("");
      } catch (error) {
        if (error instanceof Refusal ? error.final : error instanceof UnreadableFile) throw error;
        const deviceAnswers = !(error instanceof Refusal) && (await call("v1/status").then(() => true, () => false));
        if (!deviceAnswers) this.stall(error instanceof Refusal && error.code === "unwritten" ? explain(error) : words.notStored);
        else if (++failures >= mostFailures) throw new Error(words.sendFailed);
      }
    }
  }

  /** @param {Handover} message */
  #drop(message) {
    this.#handovers = this.#handovers.filter((other) => other !== message);
    this.#remember();
    this.changed();
  }

  #remember() {
    const onlyHere = this.#handovers.filter(({ keptAt, body }) => keptAt === undefined && body.length < mostRemembered);
    const store = async () => {
      if (!onlyHere.length) return sessionStorage.removeItem(storageKey);
      sessionStorage.setItem(storageKey, await seal("device", onlyHere.map((message) => ({ ...message, files: [], failure: undefined }))));
    };
    this.#remembered = this.#remembered.then(store).catch(() => {}); // if the storage is full, the tab still warns before it is closed
  }
}

class UnreadableFile extends Error {}

/**
 * Has the device keep a message in place of its draft.
 * @param {Handover} message
 */
function keep({ id, to, body, location, reply_to, expires_in, unkept, drafts = [] }) {
  return inTurn(async () => {
    /** @type {Conversation[]} */
    const [{ draft }] = await call(conversationPath(to));
    const ends_draft = drafts.some((name) => name === draft?.id || name === draft?.tag) ? draft?.tag : undefined;
    await post(address(`${conversationPath(to)}/unsent`, { id, location, reply_to, expires_in, unkept, ends_draft }), body);
  });
}

/** @param {Handover} message */
async function upload({ id, to, files }) {
  /** @type {Unsent[] | undefined} */
  const kept = await call(`${conversationPath(to)}/unsent`).catch((error) => (isLocked(error) ? undefined : Promise.reject(error)));
  if (kept && !kept.find((each) => each.id === id)?.unkept) return; // an earlier try got through
  /** @type {string[]} */
  const tokens = [];
  try {
    for (const each of files) tokens.push(await uploadFile(each));
    await call(address(`${unsentPath(to, id)}/attachments`, { attach: tokens.join(",") }), { method: "PUT" });
  } catch (error) {
    await Promise.allSettled(tokens.map((token) => erase(`v1/attachments/${token}`)));
    throw error;
  }
}

/** @param {Upload} upload */
async function uploadFile(upload) {
  await upload.ready;
  const { file, preview, failure } = upload;
  if (failure) throw new UnreadableFile(failure);
  // A browser reads a file only as it was when it was chosen.
  await file.slice(0, 1).arrayBuffer().catch(() => Promise.reject(new UnreadableFile(fill(words.fileChanged, { name: file.name }))));
  const [{ token }] = await post(address("v1/attachments", { name: file.name, type: file.type, preview, original: upload.original ? "true" : undefined }), file);
  return /** @type {string} */ (token);
}

/**
 * Gives a message its place among the device's sends. The device then needs this tab no longer, and notes any refusal itself.
 * @param {Handover} message
 */
const release = ({ id, to, wasWarned }) => post(address(`${unsentPath(to, id)}/start`, { check: String(!wasWarned) }));

/** @param {Handover} message */
async function awaitOutcome({ id, to }) {
  for (let pauseMs = 20; ; pauseMs = Math.min(2 * pauseMs, retryMs)) {
    await sleep(pauseMs);
    /** @type {Unsent[]} */
    const kept = await call(`${conversationPath(to)}/unsent`);
    if (!kept.find((each) => each.id === id)?.started) return;
  }
}
