// Says which roll call something belongs to, and whether that is over. Several can be open at once, even with one question.

import { box, element, text } from "./dom.js";
import { byClock, callNumber, fill, firstLine, moment } from "./format.js";
import { who } from "./names.js";
import { words } from "./words.js";

/** @import {Clock, RollCall, RollCallMark} from "./api.js" */

/** @param {{id: string, team?: string, started: string, time_by?: Clock}} roll */
export function origin({ id, team, started, time_by }) {
  return box("origin", team && who(team), element("time", { className: "when" }, byClock(moment(Date.parse(started) || 0), time_by)), text("when", callNumber(id)));
}

/**
 * Says that a roll call has ended, if it has.
 * @param {{state: RollCallMark["state"], closing_text?: string}} roll
 */
export function ending({ state, closing_text }) {
  return state !== "open" && box("ended", element("strong", {}, words.rollCallEnded[state]), closing_text && text("", closing_text));
}

/**
 * Heads a form that acts on a roll call.
 * @param {RollCall} roll
 */
export function heading(roll) {
  return box("lines subject", !roll.mine && who(roll.shared_by ?? roll.caller, roll.display_name, roll.desk_name), text("who", firstLine(roll.text)), origin(roll), ending(roll));
}

/**
 * Stands beside the text of a message that is part of a roll call.
 * @param {RollCallMark} mark
 */
export function belonging(mark) {
  const { kind, topic = "" } = mark;
  const part = kind === "question" ? words.rollCall : fill(kind === "close" ? words.endOf : words.answerTo, { topic });
  return box("belonging", text("hint", part), origin(mark), kind !== "close" && ending(mark));
}
