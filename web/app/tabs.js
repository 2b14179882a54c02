// Lets one window at a time run the device. A phone may freeze a window that is out of sight, so no other relies on it.

import { button } from "./dom.js";
import { showEnd } from "./endings.js";
import { phrases } from "./phrases.js";

/** The service worker knows this name too. */
const lockName = "device";
/** A page that is reloaded may meet its own last lock for a moment. */
const graceMs = 500;
const takingOver = "taking-over";

export function showElsewhere() {
  const takeOver = () => {
    sessionStorage.setItem(takingOver, "yes");
    location.replace("/");
  };
  showEnd("elsewhere", "", button(phrases.useHere, takeOver, "solid"));
}

/**
 * Resolves once this window may run the device.
 * @param {boolean} insist whether to take it from another without asking
 * @param {() => void} lost is called when another takes it
 * @returns {Promise<void>}
 */
export function takeTurn(insist, lost) {
  const steal = insist || sessionStorage.getItem(takingOver) !== null;
  sessionStorage.removeItem(takingOver);
  const waiting = setTimeout(showElsewhere, graceMs);
  return new Promise((resolve) => {
    navigator.locks.request(lockName, { steal }, () => {
      clearTimeout(waiting);
      resolve();
      // A page that the browser keeps for its back button would keep the lock too.
      return new Promise((release) => addEventListener("pagehide", release));
    }).catch(lost);
  });
}
