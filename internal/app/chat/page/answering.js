// What someone who is asked in a roll call sees: the question, two large buttons, and how far her answer has come.

import { address, post, rollCallPath } from "./api.js";
import { textBody } from "./content.js";
import { box, button, element, text } from "./dom.js";
import { fill, moment } from "./format.js";
import { who } from "./names.js";
import { placeField } from "./place.js";
import { attempt, closeSheet, field, formSheet, sheet } from "./sheet.js";
import { words } from "./words.js";

/** @import {RollCall} from "./api.js" */

/**
 * @param {RollCall} roll
 * @param {"safe" | "help"} state
 * @param {string} [note]
 * @param {string} [location]
 */
const answer = ({ id }, state, note, location) => post(address(`${rollCallPath(id)}/answer`, { state, location }), note);

/**
 * Says that a roll call has ended, if it has.
 * @param {Pick<RollCall, "state" | "closing_text">} roll
 */
export function ending({ state, closing_text }) {
  return (state === "closed" || state === "expired") && box("ended", element("strong", {}, words.rollCallEnded[state]), closing_text && text("", closing_text));
}

/** @param {RollCall} roll */
export function question(roll) {
  const saySafe = () => answer(roll, "safe").then(closeSheet);
  // One touch must be enough to call for help, so the details follow as a second answer.
  const askForHelp = () => answer(roll, "help").then(() => addDetails(roll));
  return box("question",
    box("line", text("speaker", words.rollCall), who(roll.caller, roll.display_name, roll.desk_name), element("time", { className: "when" }, moment(Date.parse(roll.started) || 0))),
    roll.revoked && box("reason", words.phoneRevoked), ending(roll), textBody(roll.text),
    box("verdicts", button(words.iAmSafe, () => attempt(saySafe), "solid"), button(words.iNeedHelp, () => attempt(askForHelp), "solid danger")));
}

/** @param {RollCall} roll */
function addDetails(roll) {
  const note = element("textarea", { id: "help-note", rows: 3, dir: "auto" });
  const place = placeField(false);
  formSheet(words.iNeedHelp, words.send, async () => answer(roll, "help", note.value.trim(), await place.read()),
    element("p", {}, words.helpDetails), field(words.whatHappened, note), ...place.parts);
  note.focus();
}

/** @param {RollCall} roll */
export const openQuestion = (roll) => sheet(words.rollCall, question(roll));

/**
 * Her last answer, and whether the caller has it. Until then it must not look as if somebody knows.
 * @param {RollCall} roll
 */
export function standing({ answers = [], delivery, caller, revoked }) {
  const last = answers.at(-1);
  if (!last) return [text("last", words.notAnsweredYet)];
  const arrived = delivery === "delivered";
  return [
    text(`state ${last.state}`, words.youAnswered[last.state]),
    text(arrived ? "last" : "reason", fill(arrived ? words.answerArrived : words.answerWaits, { name: caller })),
    revoked && text("reason", words.phoneRevoked),
  ];
}
