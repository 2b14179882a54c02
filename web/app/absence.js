// Says when the device has not run for a while. A browser stops it when the app is closed, and a phone soon after it leaves the screen.

import { fill, moment } from "./format.js";
import { hadDevice } from "./keeping.js";
import { notice } from "./notices.js";
import { phrases } from "./phrases.js";

/** Mail waits at the relays for any time. But a roll call's caller will by now have found the user not reached. */
const longMs = 15 * 60_000;
const beatMs = 10_000;
const key = "last-ran";

/** Reports whether a device has run here, and so most likely still is here. */
export const hasRun = () => localStorage.getItem(key) !== null;

function beat() {
  if (!hadDevice()) return; // it has just been erased
  const [last, now] = [Number(localStorage.getItem(key)), Date.now()];
  if (last && now - last > longMs) notice("absence", fill(phrases.wasClosed, { when: moment(last) }));
  try {
    localStorage.setItem(key, String(now));
  } catch {
    // A full quota only makes the next notice come early.
  }
}

/** Returns a function to call when the device stops. */
export function watchAbsence() {
  beat();
  const timer = setInterval(beat, beatMs);
  document.addEventListener("visibilitychange", beat);
  return () => {
    clearInterval(timer);
    document.removeEventListener("visibilitychange", beat);
  };
}
