// How a page asks the service worker (sw.js) about releases. Package site adds this file to each release.

/** @typedef {{running: number, newest: number, whole: boolean, progress?: {done: number, total: number}, error?: string, refused?: boolean}} Answer */

/** Only this one has the key of a new root, and a browser may take minutes to make it the active one. @param {ServiceWorkerRegistration} registration */
const newestWorker = ({ installing, waiting, active }) => installing ?? waiting ?? active;

/** @param {{ask: "state" | "update" | "switch", mend?: boolean}} question @returns {Promise<Answer>} */
async function ask(question) {
  const registration = await navigator.serviceWorker.ready;
  // A worker that the browser ends in the middle of a question never answers it.
  for (let tries = 0; tries < 4; tries++) {
    const { port1, port2 } = new MessageChannel();
    (question.ask === "update" ? newestWorker(registration) : registration.active)?.postMessage(question, [port2]);
    /** @type {Answer | undefined} */
    const answer = await new Promise((resolve) => {
      port1.onmessage = ({ data }) => resolve(data);
      setTimeout(resolve, 15_000);
    });
    port1.close();
    if (answer) return answer;
  }
  throw new Error("the service worker does not answer");
}

/** An error has `refused` set if the site offers files that the root did not sign. @param {Answer} answer */
function check({ error, refused }) {
  if (error) throw Object.assign(new Error(error), { refused });
}

/** @param {boolean} mend @param {(share: number) => void} [onProgress] */
async function download(mend, onProgress) {
  for (;;) {
    const answer = await ask({ ask: "update", mend });
    if (!answer.progress) return answer;
    if (answer.progress.total) onProgress?.(answer.progress.done / answer.progress.total);
  }
}

/** A refusal may only mean that the root has been replaced, and that the browser has yet to fetch its sw.js. @type {typeof download} */
async function update(mend, onProgress) {
  const registration = await navigator.serviceWorker.ready;
  const asked = newestWorker(registration);
  const answer = await download(mend, onProgress);
  if (answer.refused) await registration.update().catch(() => {});
  return answer.refused && newestWorker(registration) !== asked ? download(mend, onProgress) : answer;
}

/** Returns the number of the release that is served. */
export const runningRelease = async () => (await ask({ ask: "state" })).running;

/**
 * Downloads the site's release if that is signed and newer, and reports whether one waits to be switched to.
 * If none does, it fails when the site is down or is refused.
 * @param {(share: number) => void} [onProgress] is given numbers from 0 to 1
 */
export async function updateReady(onProgress) {
  const answer = await update(false, onProgress);
  if (answer.newest > answer.running) return true;
  check(answer);
  return false;
}

/** Switches to the newest release. Call it with the device stopped and its Web Lock held, and then reload. */
export const switchRelease = async () => check(await ask({ ask: "switch" }));

/** Gets the newest release whole, mending what is damaged, and switches to it unless a device runs. @param {(share: number) => void} onProgress */
export async function install(onProgress) {
  const answer = await update(true, onProgress);
  if (answer.refused) check(answer);
  await navigator.locks.request("device", { ifAvailable: true }, (lock) => lock && switchRelease());
  // An app that is whole starts even if its site is down.
  if (!(await ask({ ask: "state" })).whole) throw new Error(answer.error ?? "close the app's other tabs");
}
