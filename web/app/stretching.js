// Stretches passphrases for the device. At a start that begins while the device's program still loads.

/** @typedef {{passphrase: Uint8Array, salt: number[], passes: number, kib: number}} Job */

/** In local storage, the salt and cost that the device last asked for. They are no secret, and only a guess at the next. */
const lastKey = "stretching";

const newWorker = () => new Worker("stretcher.js", { type: "module" });

/** @type {Worker | undefined} */
let idle;
/** @type {{job: Job, worker: Worker, result: Promise<Uint8Array>} | undefined} */
let ahead;

/** @param {Job} job */
function begin(job) {
  const worker = idle ?? newWorker();
  idle = undefined;
  /** @type {Promise<Uint8Array>} */
  const result = new Promise((resolve, reject) => {
    worker.onmessage = ({ data }) => resolve(data);
    worker.onerror = ({ message }) => reject(new Error(message ?? "the passphrase could not be checked"));
  });
  result.catch(() => {}).then(() => worker.terminate());
  worker.postMessage(job);
  return { job, worker, result };
}

/** Has a worker ready by the time that she has typed. */
export function expectPassphrase() {
  if (idle) return;
  idle = newWorker();
  idle.onerror = () => (idle = undefined);
}

/** @param {string} typed */
export function stretchAhead(typed) {
  dropAhead();
  const [last, passphrase] = [localStorage.getItem(lastKey), new TextEncoder().encode(typed.normalize("NFKC").trim())];
  if (last && passphrase.length) ahead = begin({ ...JSON.parse(last), passphrase });
}

export function dropAhead() {
  ahead?.worker.terminate();
  ahead = undefined;
}

/** @param {Job} job */
const describe = ({ passphrase, salt, passes, kib }) => [passphrase, salt, passes, kib].join(" ");

/** @param {Job} job */
export function stretch(job) {
  if (ahead && describe(ahead.job) !== describe(job)) dropAhead();
  const { result } = ahead ?? begin(job);
  ahead = undefined;
  try {
    localStorage.setItem(lastKey, JSON.stringify({ ...job, passphrase: undefined }));
  } catch {
    // A full quota only makes the next start slower.
  }
  return result;
}
