// The caller's live table of a roll call.

import { address, call, rollCallPath } from "./api.js";
import { canPutAway, putAway } from "./answering.js";
import { askTheRest, close, notAsked, remind, remove, reportSafe, teamToAdd, withdrawReport } from "./calling.js";
import { locationCard, textBody } from "./content.js";
import { arrange, box, button, element, text } from "./dom.js";
import { byClock, dated, fill, moment, number } from "./format.js";
import { keepLive } from "./live.js";
import { who } from "./names.js";
import { ending, origin } from "./origin.js";
import { linkTo } from "./route.js";
import { sheet } from "./sheet.js";
import { status } from "./status.js";
import { fromDevice, words } from "./words.js";

/** @import {Answer, Person, PersonState, RollCall} from "./api.js" */

/** The worst comes first, as in the table. */
const states = /** @type {const} */ (["help", "unknown", "not_reached", "reached", "seen", "reported_safe", "safe", "revoked"]);
/** These have a count only while someone is in them. */
const rare = ["unknown", "reported_safe", "revoked"];
const rowsAtOnce = 50;

/**
 * Says in a line how a roll call stands.
 * @param {RollCall} roll
 */
export function summary(roll) {
  const { counts, asked, not_asked, shared_by, stale, backlog, no_alarm } = roll;
  const { help = 0, safe = 0, reported_safe = 0 } = counts ?? {};
  return [help > 0 && text("state help", fill(words.needHelp, { n: help })), text("last", fill(words.safeOf, { n: safe, all: asked })),
    reported_safe > 0 && text("last", fill(words.reportedCount, { n: reported_safe })), !!shared_by && text("last", age(roll)),
    backlog && text("reason", words.tableBacklog), stale && text("reason", words.copyStale), no_alarm && text("reason", words.noAlarm),
    not_asked && text("reason", fill(words.notAskedCount, { n: not_asked.length }))];
}

/**
 * @param {string} id
 * @param {string} [done] what the user has just done
 */
export function openTable(id, done) {
  const [top, filters, rows, actions] = [box("about"), box("counts"), box("people"), box("buttons")];
  const match = element("input", { id: "roll-match", type: "search", dir: "auto", placeholder: words.findName, ariaLabel: words.findName });
  const { dialog, attempt } = sheet(words.rollCall, top, filters, actions, done && element("p", { className: "hint", role: "status" }, done), match, rows);
  dialog.classList.add("table");
  /** @type {PersonState | ""} */
  let only = "";
  let limit = rowsAtOnce;
  const choose = (/** @type {PersonState} */ state) => {
    [only, limit] = [only === state ? "" : state, rowsAtOnce];
    refresh();
  };
  const showMore = () => {
    limit += rowsAtOnce;
    refresh();
  };
  const draw = async (/** @type {RollCall} */ roll) => {
    /** @type {Person[]} */
    const people = await call(address(`${rollCallPath(id)}/people`, { state: only, match: match.value.trim(), limit: limit + 1 }));
    const countOf = (/** @type {typeof states[number]} */ state) => roll.counts?.[state] ?? 0;
    const isComplete = !roll.recovered && !roll.uncounted && !countOf("unknown");
    arrange(top, [
      { key: [roll.state, roll.text, roll.started, roll.time_by], make: () => box("", origin(roll), textBody(roll.text), ending(roll)) },
      !!roll.shared_by && { key: [age(roll)], make: () => box("hint", age(roll)) },
      !!roll.backlog && { key: ["backlog"], make: () => box("reason", words.tableBacklog) },
      !!roll.stale && { key: ["stale"], make: () => box("reason", words.copyStale) },
      !!roll.shared_by && !!roll.revoked && { key: ["revoked"], make: () => box("reason", words.phoneRevoked) },
      !!roll.no_alarm && { key: ["no alarm"], make: () => box("reason", words.noAlarm) },
      !!roll.not_asked && { key: [roll.not_asked], make: () => box("", notAsked(roll)) },
      !!roll.unconfirmed && { key: ["unconfirmed"], make: () => box("reason", words.tableUnconfirmed) },
      !isComplete && roll.mine && { key: ["recovered"], make: () => box("reason", words.tableRecovered) },
      roll.mine && roll.state === "closed" && countOf("unknown") > 0 && { key: [countOf("unknown")], make: () => box("reason", fill(words.unknownUntold, { n: countOf("unknown") })) },
      !!roll.hindrance && { key: ["hindered"], make: () => box("reason", words.tableHindered) },
      !status.connected.length && { key: ["offline"], make: () => box("reason offline", words.tableOffline) },
      !!(roll.hindrance || status.room_wanted || status.copied) && { key: [status.warning], make: () => box("reason", fromDevice(status.warning ?? "")) },
    ]);
    arrange(filters, states.map((state) => (countOf(state) > 0 || !rare.includes(state)) && {
      key: [state],
      make: () => element("button", { type: "button", disabled: state === "unknown", onclick: () => state !== "unknown" && choose(state) }, element("b", {}), words.personStates[state]),
      update: (made) => {
        made.className = countOf(state) ? `state ${state}` : "state";
        made.ariaPressed = String(only === state);
        made.children[0].textContent = number(countOf(state));
      },
    }));
    const action = (/** @type {string} */ label, /** @type {(roll: RollCall) => void} */ act) => ({
      key: [label], make: () => button(label, () => {}), update: (/** @type {HTMLElement} */ made) => (made.onclick = () => act(roll)),
    });
    arrange(actions, [
      roll.mine && (roll.state === "open" || !!teamToAdd(roll)) && action(words.remind, remind),
      !roll.mine && countOf("safe") < roll.asked && action(words.askTheRest, askTheRest),
      roll.mine && roll.state !== "closed" && action(words.closeRollCall, close),
      canPutAway(roll) && action(words.putAway, () => attempt(() => putAway(roll))),
      (roll.state !== "open" || !!roll.stale) && action(words.delete, remove),
    ]);
    arrange(rows, [
      ...people.slice(0, limit).map((person) => ({ key: [{ ...person, checked: lastCheck(person) }, new Date().toDateString()], make: () => row(id, person) })),
      !people.length && { key: ["nobody"], make: () => element("p", { className: "hint" }, words.nobodyMatches) },
      people.length > limit && { key: ["more"], make: () => button(words.showMore, showMore) },
    ]);
  };
  const refresh = (match.oninput = keepLive(dialog, id, draw));
}

/**
 * Says how lately the relays have vouched for a phone. Until the next check, a revocation goes unnoticed.
 * @param {Person} person
 */
function lastCheck({ checked, state, revoked }) {
  if (checked) return fill(words.checkedAt, { when: dated(Date.parse(checked)) });
  return state === "safe" && !revoked ? words.neverChecked : "";
}

/** @param {RollCall} roll a copy of another dispatcher's */
const age = ({ shared_by = "", as_of }) => (as_of ? fill(words.copyAsOf, { device: shared_by, when: dated(Date.parse(as_of)) }) : fill(words.copyComing, { device: shared_by }));

/**
 * @param {string} id of the roll call
 * @param {Person} person
 */
function row(id, person) {
  const { name, state, answers = [], doubt, reason, report } = person;
  const isCurrent = (/** @type {Answer} */ answer) => answer.state === state && answer.time === person.time && answer.text === person.text;
  return box("respondent",
    box("line", element("a", { href: linkTo(name) }, who(name, person.display_name, person.desk_name)), text(`state ${state}`, words.personStates[state])),
    doubt && box("reason", words.doubts[doubt] ?? doubt),
    person.revoked && state !== "revoked" && box("reason", words.phoneRevoked),
    person.unasked && box("hint", words.unasked),
    reason && text("hint", fromDevice(reason)),
    person.calling && box("reason", words.callingDesk),
    report && box(state === "reported_safe" ? "said" : "said earlier",
      text("when", fill(words.reportedBy, { name: report.by_name ? `${report.by_name} (${report.by})` : report.by, when: dated(Date.parse(report.time)) })), textBody(report.how)),
    ...answers.toReversed().map((answer) => said(answer, isCurrent(answer))),
    lastCheck(person) && box("when checked", lastCheck(person)),
    (report || (state !== "safe" && state !== "help")) && box("buttons",
      state !== "safe" && state !== "help" && state !== "reported_safe" && button(words.reportSafe, () => reportSafe(id, person)),
      report && button(words.withdrawReport, () => withdrawReport(id, person))));
}

/**
 * @param {Answer} answer
 * @param {boolean} counts
 */
function said({ state, time = "", time_by, device, text: note, location }, counts) {
  const at = Date.parse(time) || 0;
  const when = [byClock(dated(at), time_by), device].filter(Boolean).join(" · ");
  const heading = counts ? when : fill(words.otherAnswer, { when, answer: words.personStates[state] });
  return box(counts ? "said" : "said earlier", element("time", { className: "when", title: moment(at) }, heading), note && textBody(note), location && locationCard(location));
}
