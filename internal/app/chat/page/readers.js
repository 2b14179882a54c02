// Says on a form who will get the user's words and her place.

import { call } from "./api.js";
import { element } from "./dom.js";
import { fill } from "./format.js";
import { followRollCalls } from "./live.js";
import { nameOf } from "./names.js";
import { status } from "./status.js";
import { words } from "./words.js";

/** @import {HelpCall, RollCall} from "./api.js" */

export const readersLine = () => element("p", { id: "help-readers", className: "hint" });

/**
 * Keeps such a line true while its dialog is open.
 * @param {HTMLDialogElement} dialog
 * @param {HTMLElement} line
 * @param {string} [answered] the id of the roll call that the form answers
 */
export function nameReaders(dialog, line, answered) {
  const show = (/** @type {string[]} */ names) => {
    line.textContent = names.length ? fill(words.goesTo, { name: [...new Set(names)].join(", ") }) : "";
  };
  show(status.duty ?? []);
  followRollCalls(dialog, async () => {
    /** @type {[HelpCall[], RollCall[]]} */
    const [calls, rolls] = await Promise.all([call("v1/help"), call("v1/rollcalls")]);
    const open = calls.find(({ device, state }) => device === status.name && state !== "closed");
    const callsDesk = !answered || !!status.duty;
    const desks = callsDesk ? [...(open?.to.filter((name) => !open.withheld?.includes(name)) ?? []), ...(status.duty ?? [])] : [];
    const callers = rolls.filter(({ id, blocked, hears_help }) => (id === answered ? !blocked : callsDesk && hears_help));
    show([...desks, ...callers.filter(({ caller }) => !desks.includes(caller)).map(({ caller, display_name, desk_name }) => nameOf(caller, display_name, desk_name))]);
  });
}
