// Whether the browser will keep the device's files, and whether it has lost them.

import { findVolume, openFolder, syncNames } from "./folder.js";
import { sleep } from "./pace.js";

/**
 * A power cut would lose the whole volume, with all that it had confirmed, until its name is on disk. No standard says when that is.
 * So in case a browser differs from those that syncNames knows, the system also gets time to write back. Linux takes up to 35 s.
 */
const settleMs = 60_000;
const madeKey = "volume-made";

const loadedAt = Math.round(Date.now() - performance.now());
/** This is the time, except that setting the clock does not move it while the page is open. */
const now = () => loadedAt + Math.round(performance.now());

let isTrial = false;

/** A trial's network is deleted when it ends, so its device need neither be installed nor wait. */
export function keepAsTrial() {
  isTrial = true;
}

/** @param {boolean} isNew */
export function noteVolume(isNew) {
  if (isNew || !localStorage.getItem(madeKey)) localStorage.setItem(madeKey, String(now()));
}

/** @param {(seconds: number) => void} waiting is told how long is left */
export async function untilVolumeIsDurable(waiting) {
  await syncNames();
  while (!isTrial) {
    const age = now() - Number(localStorage.getItem(madeKey) ?? Infinity);
    if (age >= settleMs) return;
    if (age < 0) noteVolume(true); // the clock was set back
    waiting(Math.ceil((settleMs - Math.max(age, 0)) / 1000));
    await sleep(250);
  }
}

export const standalone = matchMedia("(display-mode: standalone)");

/** A browser clears other sites' files when it likes, and a private window's are only in memory. That can be neither installed nor kept. */
export const isKept = async () => isTrial || standalone.matches || (await navigator.storage.persisted?.()) === true;

// An eviction takes all of a site's storage but its cookies. Those are shared between ports.
const mark = `device${location.port}=1`;

/** Reports whether a device has joined in this browser, and was not erased on purpose. */
export const hadDevice = () => document.cookie.split("; ").includes(mark);

/** @param {boolean} present */
export function noteDevice(present) {
  document.cookie = `${mark}; path=/; max-age=${present ? 34_560_000 : 0}; samesite=strict`;
}

/** In local storage, this says that the user has chosen to be woken. */
export const wakingKey = "waking";

/** Ends the subscription at the push service, so that no relay can use it. */
export async function unsubscribe() {
  localStorage.removeItem(wakingKey);
  await caches.delete("waking");
  await (await (await navigator.serviceWorker.getRegistration())?.pushManager?.getSubscription())?.unsubscribe();
}

/** Forgets all but the language, so that nothing says that a device was here, or when. */
export async function forgetDevice() {
  const made = localStorage.getItem(madeKey);
  noteDevice(false);
  localStorage.clear();
  sessionStorage.clear();
  if (made) localStorage.setItem(madeKey, made);
  // They name those who wrote.
  navigator.serviceWorker.ready.then((registration) => registration.getNotifications?.()).then((shown = []) => shown.forEach((each) => each.close()));
  await Promise.race([unsubscribe().catch(() => {}), sleep(2000)]);
}

/** Is for a volume that the device cannot open. */
export async function removeVolume() {
  const folder = await openFolder();
  const file = await findVolume(folder);
  if (file) await folder.removeEntry(file.name);
  await forgetDevice();
}
