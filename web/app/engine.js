// The page's side of the worker that runs the device. It carries the local API's calls there, as fetch would to a program.

import { stretch } from "./stretching.js";

/** @import {Job} from "./stretching.js" */
/** @import {Ending} from "./endings.js" */
/** @typedef {{method: string, path: string, headers: [string, string][], body: Blob | Uint8Array}} Call */
/** @typedef {{status?: number, headers?: Record<string, string>, data: Uint8Array, last: boolean, broken?: boolean}} Part of an answer */
/** @typedef {{id: number} & Part | {isNew: boolean} | {job: Job} | {ending: Ending, cause: string}} Report from the worker */

export class Engine {
  #worker = /** @type {Worker} */ (/** @type {any} */ (globalThis).deviceWorker);
  /** @type {Map<number, (part: Part) => void>} */
  #waiting = new Map();
  #lastID = 0;

  /** @param {(ending: Ending, cause: string) => void} ended is told if the worker stops by itself */
  constructor(ended) {
    /** @type {Promise<{isNew: boolean}>} says whether the volume has only just been made */
    this.ready = new Promise((resolve) => {
      this.#worker.onmessage = (/** @type {MessageEvent<Report>} */ { data, ports }) => {
        if ("id" in data) this.#waiting.get(data.id)?.(data);
        else if ("ending" in data) ended(data.ending, data.cause);
        else if ("job" in data) stretch(data.job).then((result) => ports[0].postMessage(result), (error) => ended("failed", error.message));
        else resolve(data);
      };
    });
    this.#worker.onerror = ({ message }) => ended("failed", message ?? "the worker could not be loaded");
    if ("lastWords" in this.#worker) ended("failed", String(this.#worker.lastWords));
    this.#worker.postMessage("start");
  }

  /** Stops the device as a power cut would. No call is answered from then on, so the chat page draws nothing more. */
  stop() {
    this.#worker.onmessage = this.#worker.onerror = null;
    this.#worker.terminate();
  }

  /**
   * @param {string} url
   * @param {RequestInit} [init]
   * @returns {Promise<Response>}
   */
  async fetch(url, init) {
    const request = new Request(url, init);
    // A Blob may be of any size, but making one takes a call to another of the browser's processes.
    const body = init?.body instanceof Blob ? init.body : new Uint8Array(await request.arrayBuffer());
    await this.ready;
    const { pathname, search } = new URL(request.url);
    const [id, signal] = [++this.#lastID, init?.signal];
    signal?.throwIfAborted();
    return new Promise((resolve, reject) => {
      /** @type {ReadableStreamDefaultController<Uint8Array>} */
      let out;
      const hangUp = () => this.#waiting.delete(id) && this.#worker.postMessage({ id });
      const stream = new ReadableStream({ start: (controller) => void (out = controller), cancel: () => void hangUp() });
      const fail = (/** @type {unknown} */ error) => {
        hangUp();
        reject(error);
        out.error(error);
      };
      signal?.addEventListener("abort", () => fail(signal.reason));
      this.#waiting.set(id, ({ status, headers, data, last, broken }) => {
        if (broken) return fail(new Error("the device broke off its answer"));
        if (status) resolve(new Response([204, 304].includes(status) ? null : stream, { status, headers }));
        if (data.length) out.enqueue(data);
        if (last && this.#waiting.delete(id)) out.close();
      });
      this.#worker.postMessage({ id, call: { method: request.method, path: pathname + search, headers: [...request.headers], body } });
    });
  }
}
