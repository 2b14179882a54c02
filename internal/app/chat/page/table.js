// What the caller of a roll call sees: the form that starts one, and its live table.

import { address, call, erase, post, rollCallPath } from "./api.js";
import { ending, origin } from "./answering.js";
import { locationCard, textBody } from "./content.js";
import { arrange, box, button, element, text } from "./dom.js";
import { byClock, dated, duration, fill, firstLine, moment, number } from "./format.js";
import { nameOf, who } from "./names.js";
import { paced } from "./pace.js";
import { linkTo } from "./route.js";
import { confirmSheet, field, formSheet, sheet } from "./sheet.js";
import { status } from "./status.js";
import { fromDevice, words } from "./words.js";

/** @import {Answer, Person, PersonState, RollCall, Team} from "./api.js" */

/** The worst comes first, as in the table. */
const states = /** @type {const} */ (["help", "unknown", "not_reached", "reached", "seen", "safe", "revoked"]);
const rowsAtOnce = 50;
const lives = ["3600s", "21600s", "86400s", "259200s"];

/** @type {(() => unknown) | undefined} */
let refreshOpenTable;

/** Brings the table up to date, if one is open. */
export const refreshTable = () => refreshOpenTable?.();

/** @param {Team} team */
const mayAsk = ({ state, announcements, managers }) => state === "accepted" && (!announcements || managers.includes(status.name));

export async function startRollCall() {
  /** @type {Team[]} */
  const teams = (await call("v1/teams")).filter(mayAsk);
  if (!teams.length) throw new Error(words.needsTeam);
  // With several teams none is chosen in advance, so that the wrong one is not alarmed by haste.
  const team = element("select", { id: "roll-team", required: true },
    teams.length > 1 && element("option", { value: "" }), ...teams.map(({ id }) => element("option", { value: id }, nameOf(id))));
  const asked = element("textarea", { id: "roll-text", rows: 3, dir: "auto", required: true, value: words.areYouSafe });
  const life = element("select", {}, element("option", { value: "" }, words.untilClosed), ...lives.map((value) => element("option", { value }, duration(value))));
  let key = crypto.randomUUID(); // so that trying again starts no second roll call
  /** @type {RollCall | undefined} */
  let started;
  const start = async () => {
    [started] = await post(address("v1/rollcalls", { id: key, valid_for: life.value }), JSON.stringify({ text: asked.value, team: team.value }));
  };
  const { dialog } = formSheet(words.newRollCall, words.askEveryone, start, field(words.whom, team), field(words.question, asked), field(words.validFor, life));
  dialog.oninput = () => (key = crypto.randomUUID());
  dialog.addEventListener("close", () => started && openTable(started.id));
}

/**
 * Says in a line how a roll call stands.
 * @param {RollCall} roll
 */
export function summary({ counts, asked }) {
  const { help = 0, safe = 0 } = counts ?? {};
  return [help > 0 && text("state help", fill(words.needHelp, { n: help })), text("last", fill(words.safeOf, { n: safe, all: asked }))];
}

/**
 * @param {string} id
 * @param {string} [done] what the user has just done
 */
export function openTable(id, done) {
  const [top, filters, rows, actions] = [box("about"), box("counts"), box("people"), box("buttons")];
  const match = element("input", { id: "roll-match", type: "search", dir: "auto", placeholder: words.findName, ariaLabel: words.findName, autocomplete: "off" });
  const { dialog } = sheet(words.rollCall, top, filters, actions, done && element("p", { className: "hint", role: "status" }, done), match, rows);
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
  const draw = async () => {
    /** @type {[RollCall[], Person[]]} */
    const [[roll], people] = await Promise.all([call(rollCallPath(id)), call(address(`${rollCallPath(id)}/people`, { state: only, match: match.value.trim(), limit: limit + 1 }))]);
    const countOf = (/** @type {typeof states[number]} */ state) => roll.counts?.[state] ?? 0;
    const isComplete = !roll.recovered && !roll.uncounted && !countOf("unknown");
    arrange(top, [
      { key: [roll.state, roll.text, roll.started, roll.time_by], make: () => box("", origin(roll), textBody(roll.text), ending(roll)) },
      !!roll.unconfirmed && { key: ["unconfirmed"], make: () => box("reason", words.tableUnconfirmed) },
      !isComplete && { key: ["recovered"], make: () => box("reason", words.tableRecovered) },
      roll.state === "closed" && countOf("unknown") > 0 && { key: [countOf("unknown")], make: () => box("reason", fill(words.unknownUntold, { n: countOf("unknown") })) },
      !!roll.hindrance && { key: ["hindered"], make: () => box("reason", words.tableHindered) },
      !status.connected.length && { key: ["offline"], make: () => box("reason offline", words.tableOffline) },
      !!(roll.hindrance || status.room_wanted || status.copied) && { key: [status.warning], make: () => box("reason", fromDevice(status.warning ?? "")) },
    ]);
    arrange(filters, states.map((state) => (countOf(state) > 0 || (state !== "unknown" && state !== "revoked")) && {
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
      (roll.state === "open" || !!teamToAdd(roll)) && action(words.remind, remind),
      roll.state !== "closed" && action(words.closeRollCall, close),
      roll.state !== "open" && action(words.delete, remove),
    ]);
    arrange(rows, [
      ...people.slice(0, limit).map((person) => ({ key: [person, new Date().toDateString()], make: () => row(person) })),
      !people.length && { key: ["nobody"], make: () => element("p", { className: "hint" }, words.nobodyMatches) },
      people.length > limit && { key: ["more"], make: () => button(words.showMore, showMore) },
    ]);
  };
  const refresh = paced(async () => {
    if (dialog.open) await draw().catch((error) => (error.code === "no_rollcall" ? dialog.close() : Promise.reject(error)));
  });
  refreshOpenTable = match.oninput = refresh;
  refresh();
}

/**
 * A table that lacks people gets them back from its team.
 * @param {RollCall} roll
 */
const teamToAdd = ({ counts, team }) => (counts?.unknown ? team : undefined);

/** @param {RollCall} roll */
function remind(roll) {
  const isOpen = roll.state === "open";
  const known = roll.text_cut ? roll.text.slice(0, -1) : roll.text;
  const whole = (isOpen && roll.text_cut) || roll.unconfirmed ? element("textarea", { rows: 4, dir: "auto", required: true, value: known }) : undefined;
  const url = address(`${rollCallPath(roll.id)}/remind`, { id: crypto.randomUUID() });
  const send = () => post(url, JSON.stringify({ team: teamToAdd(roll), text: whole?.value })).then(() => openTable(roll.id, words.reminderStored));
  formSheet(words.remind, words.remind, send, element("p", {}, isOpen ? words.remindNote : words.tellUnknownNote),
    whole && field(roll.unconfirmed ? words.confirmQuestion : words.completeQuestion, whole));
}

/**
 * Says which roll call is about to be ended or erased, and whom that would leave behind.
 * @param {RollCall} roll
 */
function atStake(roll) {
  const { help = 0, unknown = 0 } = roll.counts ?? {};
  return box("lines", text("who", firstLine(roll.text)), origin(roll),
    help > 0 && box("reason", fill(words.stillNeedHelp, { n: help })), unknown > 0 && box("reason", fill(words.unknownUntold, { n: unknown })));
}

/** @param {RollCall} roll */
function close(roll) {
  const last = element("input", { id: "roll-closing", dir: "auto", autocomplete: "off" });
  const send = () => post(`${rollCallPath(roll.id)}/close`, last.value.trim()).then(() => openTable(roll.id));
  formSheet(words.closeRollCall, words.closeRollCall, send, atStake(roll), field(words.closingText, last));
}

/** @param {RollCall} roll */
function remove(roll) {
  const url = address(rollCallPath(roll.id), { despite_help: roll.counts?.help ? "true" : undefined });
  confirmSheet(words.delete, words.deleteRollCallNote, () => erase(url), atStake(roll));
}

/** @param {Person} person */
function row(person) {
  const { name, state, answers = [], doubt, reason } = person;
  const isCurrent = (/** @type {Answer} */ answer) => answer.state === state && answer.time === person.time && answer.text === person.text;
  return box("respondent",
    box("line", element("a", { href: linkTo(name) }, who(name, person.display_name, person.desk_name)), text(`state ${state}`, words.personStates[state])),
    doubt && box("reason", words.doubts[doubt] ?? doubt),
    person.revoked && state !== "revoked" && box("reason", words.phoneRevoked),
    person.unasked && box("hint", words.unasked),
    reason && text("hint", fromDevice(reason)),
    ...answers.toReversed().map((answer) => said(answer, isCurrent(answer))));
}

/**
 * @param {Answer} answer
 * @param {boolean} counts
 */
function said({ state, time = "", time_by, text: note, location }, counts) {
  const at = Date.parse(time) || 0;
  const when = byClock(dated(at), time_by);
  const heading = counts ? when : fill(words.otherAnswer, { when, answer: words.personStates[state] });
  return box(counts ? "said" : "said earlier", element("time", { className: "when", title: moment(at) }, heading), note && textBody(note), location && locationCard(location));
}
