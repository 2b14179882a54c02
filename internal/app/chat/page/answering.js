// What someone who is asked in a roll call sees: the question, two large buttons, and how far her answer has come.

import { address, call, post, Refusal, rollCallPath } from "./api.js";
import { textBody } from "./content.js";
import { arrange, box, button, element, text } from "./dom.js";
import { fill } from "./format.js";
import { keepLive, readRollCall } from "./live.js";
import { isLocked } from "./lock.js";
import { nameOf, who } from "./names.js";
import { ending, heading, origin } from "./origin.js";
import { sleep } from "./pace.js";
import { placeField } from "./place.js";
import { nameReaders, readersLine } from "./readers.js";
import { closeSheet, field, formAbove, sheet, toast } from "./sheet.js";
import { explain, words } from "./words.js";

/** @import {RollCall} from "./api.js" */
/** @import {Part} from "./dom.js" */

const retryMs = 1000;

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
 * Says whether a roll call that has ended is kept in sight by a call for help: the user's own, or one that she has not closed it upon.
 * @param {RollCall} roll
 */
export function canPutAway({ state, put_away, counts, late_help, answers = [] }) {
  if (state === "open" || put_away) return false;
  return counts ? !!late_help || (counts.help > 0 && state === "expired") : answers.at(-1)?.state === "help";
}

/** @param {RollCall} roll */
export const putAway = ({ id }) => post(`${rollCallPath(id)}/put-away`);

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
      roll.quiet && { key: ["quiet"], make: () => box("reason", fill(words.noAuthority, { name: nameOf(caller, display_name, desk_name) })) },
      hasCalled && { key: ["called"], make: () => box("reason", words.calledElsewhere) },
      state !== "open" && { key: [state], make: () => box("", ending(roll)) },
      { key: ["text", roll.text], make: () => textBody(roll.text) },
      { key: ["verdicts", roll.quiet], make: () => verdicts(roll), update: (buttons) => followOwed(buttons, roll) },
    ]),
  };
}

/**
 * Takes a refusal of "safe" away once she is asked again, since her call has then been closed.
 * @param {HTMLElement} buttons
 * @param {RollCall} roll
 */
function followOwed(buttons, { owed }) {
  const progress = buttons.querySelector(".problem");
  if (owed && buttons.dataset.owed === "false" && progress?.textContent === words.errors.help_call_open) progress.textContent = "";
  buttons.dataset.owed = String(!!owed);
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
      const mustWait = error instanceof Refusal && ["help_call_open", "help_elsewhere"].includes(error.code); // giving it again would not help
      [pending, progress.textContent] = ["", mustWait ? explain(error) : fill(words.answerFailed, { reason: explain(error) })];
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
  const made = box(roll.quiet ? "buttons" : "verdicts",
    button(words.iAmSafe, () => say("safe"), roll.quiet ? "plain" : "solid"), button(words.iNeedHelp, () => say("help"), roll.quiet ? "plain" : "solid danger"), progress);
  return made;
}

/** @param {RollCall} roll */
function addDetails(roll) {
  const note = element("textarea", { id: "help-note", rows: 3, dir: "auto" });
  const [subject, place, readers] = [box(""), placeField(false), readersLine()];
  const send = async () => {
    const sought = place.sought();
    // A place that cannot be read as one goes as words, so that it never holds back her text.
    const [sent] = await place.read().then(
      (location) => answer(roll, "help", note.value.trim(), location),
      () => answer(roll, "help", `${note.value.trim()}\n${place.typed()}`.trim()));
    if (sought) followWithPosition(sent, sought);
  };
  const { dialog } = formAbove(words.iNeedHelp, words.send, send,
    subject, element("p", {}, words.helpDetails), field(words.whatHappened, note), ...place.parts, readers);
  nameReaders(dialog, readers, roll.id);
  const draw = (/** @type {RollCall} */ now) => arrange(subject, [{ key: [now.state], make: () => heading(now) }]);
  draw(roll);
  keepLive(dialog, roll.id, draw);
  note.focus();
}

/**
 * Adds a position to a call for help that left before the browser had found it.
 * @param {RollCall} sent as it stood then
 * @param {Promise<string>} sought
 */
async function followWithPosition(sent, sought) {
  const warn = (/** @type {Event} */ event) => event.preventDefault();
  const follow = async (/** @type {string} */ location) => {
    await storing;
    const last = (await readRollCall(sent.id)).answers?.at(-1);
    // She may have said since that she is safe, or where she is.
    if (last?.state !== "help" || (last.location && last.time !== sent.answers?.at(-1)?.time)) return;
    if (!location) return toast(words.positionNotSent);
    await answer(sent, "help", last.text, location);
    toast(words.positionSent);
  };
  addEventListener("beforeunload", warn);
  toast(words.positionFollows);
  const location = await sought;
  while (await follow(location).catch((error) => isLocked(error) || toast(words.positionNotSent))) await sleep(retryMs);
  removeEventListener("beforeunload", warn);
}

/** @param {RollCall} roll */
export function openQuestion(roll) {
  const shown = box("asked");
  const { dialog, attempt } = sheet(words.rollCall, shown);
  const draw = (/** @type {RollCall} */ now) => arrange(shown, [
    question(now),
    canPutAway(now) && now.delivery === "delivered" && { key: [], make: () => button(words.putAway, () => attempt(() => putAway(now))) },
  ]);
  draw(roll);
  keepLive(dialog, roll.id, draw);
}

/**
 * Her last answer, and whether the caller has it. Until then it must not look as if somebody knows.
 * @param {RollCall} roll
 */
export function standing({ answers = [], delivery, caller, revoked, hindrance, answered_on, help_elsewhere }) {
  const last = answers.at(-1);
  if (answered_on && (help_elsewhere ? last?.state !== "help" : !last)) return [text(help_elsewhere ? "state help" : "last", fill(help_elsewhere ? words.helpElsewhere : words.answeredOn, { device: answered_on }))];
  if (!last) return [text("last", words.notAnsweredYet)];
  const arrived = delivery === "delivered";
  return [
    text(`state ${last.state}`, words.youAnswered[last.state]),
    text(arrived ? "last" : "reason", fill(arrived ? words.answerArrived : words.answerWaits, { name: caller })),
    (hindrance === "expired" || hindrance === "revoked") && text("reason", words.answerHeld[hindrance]),
    revoked && text("reason", words.phoneRevoked),
  ];
}
