// Keeps each open dialog about a roll call up to date, so that nobody acts on how things stood when it opened.

import { call, rollCallPath } from "./api.js";
import { paced } from "./pace.js";

/** @import {RollCall} from "./api.js" */

/** @type {Map<HTMLDialogElement, () => unknown>} */
const followers = new Map();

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
  const refresh = paced(async () => {
    if (dialog.open) await readRollCall(id).then(draw).catch((error) => (error.code === "no_rollcall" ? dialog.close() : Promise.reject(error)));
  });
  followers.set(dialog, refresh);
  dialog.addEventListener("close", () => followers.delete(dialog));
  refresh();
  return refresh;
}

export function refreshDialogs() {
  for (const refresh of followers.values()) refresh();
}
