// Keeps each open dialog about a roll call up to date, so that nobody acts on how things stood when it opened.

import { call, rollCallPath } from "./api.js";
import { paced } from "./pace.js";

/** @import {RollCall} from "./api.js" */

/** @type {Set<() => unknown>} */
const followers = new Set();

/**
 * @param {string} id
 * @returns {Promise<RollCall>}
 */
export const readRollCall = async (id) => (await call(rollCallPath(id)))[0];

/**
 * Draws now and at each change, and closes the dialog if the roll call is deleted. Returns a function that draws again.
 * @param {HTMLDialogElement} dialog
 * @param {string} id
 * @param {(roll: RollCall) => unknown} draw
 */
export function keepLive(dialog, id, draw) {
  return followRollCalls(dialog, () => readRollCall(id).then(draw).catch((error) => (error.code === "no_rollcall" ? dialog.close() : Promise.reject(error))));
}

/**
 * Calls a function now and at each change to any roll call, until a dialog closes.
 * @param {HTMLDialogElement} dialog
 * @param {() => Promise<unknown>} follow
 */
export function followRollCalls(dialog, follow) {
  const refresh = paced(async () => {
    if (dialog.open) await follow();
  });
  followers.add(refresh);
  dialog.addEventListener("close", () => followers.delete(refresh));
  refresh();
  return refresh;
}

export function refreshDialogs() {
  for (const refresh of followers) refresh();
}
