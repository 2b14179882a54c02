// What someone who is asked in a roll call sees: the question, two large buttons, and how far her answer has come.

import { address, call, rollCallPath } from "./api.js";
import { textBody } from "./content.js";
import { arrange, box, button, element, text } from "./dom.js";
import { byClock, fill, moment } from "./format.js";
import { who } from "./names.js";
import { placeField } from "./place.js";
import { closeSheet, field, formAbove, sheet, toast } from "./sheet.js";
import { explain, words } from "./words.js";

/** @import {RollCall} from "./api.js" */
/** @import {Part} from "./dom.js" */

/** @type {Promise<unknown>} the latest answer, until the device has it */
let storing = Promise.resolve();

/**
 * Gives the device answers in the order of their touches, even if the page is closed meanwhile.
 * @param {RollCall} roll
 * @param {"safe" | "help"} state
 * @param {string} [note]
 * @param {string} [location]
 */
function answer({ id }, state, note, location) {
  const turn = Promise.race([storing, new Promise((go) => addEventListener("pagehide", go, { once: true }))]);
  const stored = turn.then(() => call(address(`${rollCallPath(id)}/answer`, { state, location }), { method: "POST", body: note, keepalive: true }));
  storing = stored.catch(() => {});
  return stored;
}

/**
 * Tells a roll call from another with the same question.
 * @param {RollCall} roll
 */
export function origin({ team, started, time_by }) {
  return box("line origin", team && who(team), element("time", { className: "when" }, byClock(moment(Date.parse(started) || 0), time_by)));
}

/**
 * Says that a roll call has ended, if it has.
 * @param {Pick<RollCall, "state" | "closing_text">} roll
 */
export function ending({ state, closing_text }) {
  return (state === "closed" || state === "expired") && box("ended", element("strong", {}, words.rollCallEnded[state]), closing_text && text("", closing_text));
}

/**
 * The parts of a question. Its buttons stay whatever else changes, so that no touch is lost to a new drawing.
 * @param {RollCall} roll
 * @param {boolean} [hasCalled] whether she has asked for help in another roll call
 * @returns {Part}
 */
export function question(roll, hasCalled = false) {
  const { state, caller, display_name, desk_name, started, time_by } = roll;
  return {
    key: [roll.id],
    make: () => {
      const made = box("question");
      made.dataset.id = roll.id;
      return made;
    },
    update: (made) => arrange(made, [
      { key: ["from", display_name, desk_name, started, time_by], make: () => box("", box("line", text("speaker", words.rollCall), who(caller, display_name, desk_name)), origin(roll)) },
      roll.revoked && { key: ["revoked"], make: () => box("reason", words.phoneRevoked) },
      hasCalled && { key: ["called"], make: () => box("reason", words.calledElsewhere) },
      state !== "open" && { key: [state], make: () => box("", ending(roll)) },
      { key: ["text", roll.text], make: () => textBody(roll.text) },
      { key: ["verdicts"], make: () => verdicts(roll) },
    ]),
  };
}

/** @param {RollCall} roll */
function verdicts(roll) {
  const progress = element("p", { className: "problem", role: "status", dir: "auto" });
  let pending = "";
  const say = async (/** @type {"safe" | "help"} */ state) => {
    if (pending === state) return;
    [pending, progress.textContent] = [state, words.storingAnswer[state]];
    try {
      await answer(roll, state);
    } catch (error) {
      [pending, progress.textContent] = ["", fill(words.answerFailed, { reason: explain(error) })];
      if (!made.isConnected) toast(progress.textContent);
      return;
    }
    if (pending !== state) return;
    pending = progress.textContent = "";
    if (made.closest("dialog .content")) closeSheet(); // she had opened the question herself
    // One touch must be enough to call for help, so the details follow as a second answer.
    if (state === "help") addDetails(roll);
  };
  /** @type {HTMLElement} */
  const made = box("verdicts", button(words.iAmSafe, () => say("safe"), "solid"), button(words.iNeedHelp, () => say("help"), "solid danger"), progress);
  return made;
}

/** @param {RollCall} roll */
function addDetails(roll) {
  const note = element("textarea", { id: "help-note", rows: 3, dir: "auto" });
  const place = placeField(false);
  // A place that cannot be read as one goes as words, so that it never holds back her text.
  const send = () => place.read().then(
    (location) => answer(roll, "help", note.value.trim(), location),
    () => answer(roll, "help", `${note.value.trim()}\n${place.typed()}`.trim()));
  formAbove(words.iNeedHelp, words.send, send,
    element("p", {}, words.helpDetails), field(words.whatHappened, note), ...place.parts);
  note.focus();
}

/** @param {RollCall} roll */
export function openQuestion(roll) {
  const shown = box("");
  arrange(shown, [question(roll)]);
  sheet(words.rollCall, shown);
}

/**
 * Her last answer, and whether the caller has it. Until then it must not look as if somebody knows.
 * @param {RollCall} roll
 */
export function standing({ answers = [], delivery, caller, revoked, hindrance }) {
  const last = answers.at(-1);
  if (!last) return [text("last", words.notAnsweredYet)];
  const arrived = delivery === "delivered";
  return [
    text(`state ${last.state}`, words.youAnswered[last.state]),
    text(arrived ? "last" : "reason", fill(arrived ? words.answerArrived : words.answerWaits, { name: caller })),
    (hindrance === "expired" || hindrance === "revoked") && text("reason", words.answerHeld[hindrance]),
    revoked && text("reason", words.phoneRevoked),
  ];
}
