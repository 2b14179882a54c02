// The caller's forms: those that start a roll call, remind its people, close it and delete it.

import { address, call, erase, post, rollCallPath } from "./api.js";
import { arrange, box, button, element, setChildren } from "./dom.js";
import { duration, fill, someOf } from "./format.js";
import { keepLive, readRollCall } from "./live.js";
import { nameOf, who } from "./names.js";
import { heading } from "./origin.js";
import { confirmSheet, field, formAbove, formSheet } from "./sheet.js";
import { status } from "./status.js";
import { openTable } from "./table.js";
import { useOwnList } from "./teams.js";
import { topDialog } from "./touch.js";
import { words } from "./words.js";

/** @import {Person, RollCall, Team} from "./api.js" */
/** @import {Child} from "./dom.js" */

const lives = ["3600s", "21600s", "86400s", "259200s"];

/**
 * Opens a form that leads to its roll call's table, unless the user has gone on to something else by the time that it is done.
 * @param {{title: string, label?: string, done?: string, team?: () => string | undefined}} about the team is that whose list it goes by
 * @param {() => Promise<RollCall[]>} work
 * @param {Child[]} children
 */
function callerForm({ title, label = title, done, team }, work, ...children) {
  const oldList = box("stuck");
  const send = async () => {
    oldList.replaceChildren();
    const id = team?.();
    const [roll] = await work().catch((error) => {
      const useList = () => form.attempt(() => useOwnList(id ?? "").then(send));
      if (id && error.code === "old_list") setChildren(oldList, element("p", {}, words.useThisListNote), button(words.useThisList, useList));
      throw error;
    });
    if (topDialog() === form.dialog) openTable(roll.id, done);
  };
  const form = formSheet(title, label, send, oldList, ...children);
  form.dialog.addEventListener("input", () => oldList.replaceChildren()); // it may be about another team now
  return form.dialog;
}

/** @param {Team} team */
const mayAsk = ({ state, announcements, managers }) => state === "accepted" && (!announcements || managers.includes(status.address));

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
  const start = () => post(address("v1/rollcalls", { id: key, valid_for: life.value }), JSON.stringify({ text: asked.value, team: team.value }));
  const dialog = callerForm({ title: words.newRollCall, label: words.askEveryone, team: () => team.value }, start,
    field(words.whom, team), field(words.question, asked), field(words.validFor, life));
  dialog.oninput = () => (key = crypto.randomUUID());
}

/**
 * Lets a dispatcher go on with a roll call whose own device may be lost.
 * @param {RollCall} roll
 */
export function askTheRest(roll) {
  const asked = element("textarea", { id: "roll-text", rows: 3, dir: "auto", required: true, value: roll.text_cut || roll.unconfirmed ? "" : roll.text });
  let key = crypto.randomUUID();
  const start = () => post(address("v1/rollcalls", { id: key }), JSON.stringify({ text: asked.value, not_safe_in: roll.id }));
  callerForm({ title: words.newRollCall, label: words.askTheRest }, start, heading(roll), !!roll.backlog && box("reason", words.tableBacklog),
    field(words.question, asked)).oninput = () => (key = crypto.randomUUID());
}

/**
 * @param {string} id of the roll call
 * @param {Person} person
 */
export function reportSafe(id, { name, display_name, desk_name }) {
  const how = element("input", { id: "report-how", dir: "auto", required: true });
  formAbove(words.reportSafe, words.reportSafe, () => post(`${rollCallPath(id)}/people/${name}/report`, how.value),
    who(name, display_name, desk_name), element("p", {}, words.reportNote), field(words.reportHow, how));
}

/**
 * @param {string} id of the roll call
 * @param {Person} person
 */
export function withdrawReport(id, { name, display_name, desk_name }) {
  formAbove(words.withdrawReport, words.withdrawReport, () => post(`${rollCallPath(id)}/people/${name}/withdraw`), who(name, display_name, desk_name));
}

/**
 * A table that lacks people gets them from its team.
 * @param {RollCall} roll
 */
export const teamToAdd = ({ counts, not_asked, team }) => (counts?.unknown || not_asked ? team : undefined);

/** @param {RollCall} roll */
export const notAsked = ({ not_asked }) => not_asked && box("reason", fill(words.notAsked, { name: someOf(not_asked) }));

/**
 * Keeps a part of a form in step with its roll call.
 * @param {HTMLElement} part
 * @param {RollCall} roll
 * @param {(roll: RollCall) => HTMLElement} make
 * @param {HTMLDialogElement} dialog
 */
function showLive(part, roll, make, dialog) {
  const draw = (/** @type {RollCall} */ now) => arrange(part, [{ key: [now, !status.connected.length], make: () => make(now) }]);
  draw(roll);
  keepLive(dialog, roll.id, draw);
}

/** @param {RollCall} roll */
export function remind(roll) {
  const isOpen = roll.state === "open";
  const known = roll.text_cut ? roll.text.slice(0, -1) : roll.text;
  const whole = (isOpen && roll.text_cut) || roll.unconfirmed ? element("textarea", { rows: 4, dir: "auto", required: true, value: known }) : undefined;
  const url = address(`${rollCallPath(roll.id)}/remind`, { id: crypto.randomUUID() });
  const send = async () => post(url, JSON.stringify({ team: teamToAdd(await readRollCall(roll.id)), text: whole?.value }));
  const subject = box("");
  showLive(subject, roll, (now) => box("", heading(now), notAsked(now)), callerForm({ title: words.remind, done: words.reminderStored, team: () => roll.team }, send,
    subject, element("p", {}, isOpen ? words.remindNote : words.tellUnknownNote), whole && field(roll.unconfirmed ? words.confirmQuestion : words.completeQuestion, whole)));
}

/**
 * Says which roll call is about to be ended or erased, and whom that would leave behind.
 * @param {RollCall} roll
 */
function atStake(roll) {
  const { help = 0, not_reached = 0, reached = 0, seen = 0, revoked = 0, unknown = 0 } = roll.counts ?? {};
  const line = (/** @type {string} */ sentence, /** @type {number} */ n) => n > 0 && box("reason", fill(sentence, { n }));
  return box("", heading(roll), line(words.stillNeedHelp, help), line(words.stillNotReached, not_reached + revoked),
    line(words.stillSilent, reached + seen), line(words.unknownUntold, unknown), notAsked(roll),
    !!roll.backlog && box("reason", words.tableBacklog), !!roll.hindrance && box("reason", words.tableHindered), !status.connected.length && box("reason", words.tableOffline));
}

/**
 * Returns a check that fails once after each new call for help, since its user may not have noticed that. The count may not even
 * have changed, if someone else has answered "safe" meanwhile.
 * @param {RollCall} roll as she saw it when she chose to end or erase it
 */
function noNewHelp({ id, alerts }) {
  let known = alerts;
  return async () => {
    const [before, now] = [known, await readRollCall(id)];
    const help = now.counts?.help ?? 0;
    known = now.alerts;
    if (help && known !== before) throw new Error(words.errors.needs_help);
    return help;
  };
}

/** @param {RollCall} roll */
export function close(roll) {
  const [stakes, check] = [box(""), noNewHelp(roll)];
  const last = element("input", { id: "roll-closing", dir: "auto" });
  const send = () => check().then(() => post(`${rollCallPath(roll.id)}/close`, last.value.trim()));
  showLive(stakes, roll, atStake, callerForm({ title: words.closeRollCall }, send, stakes, field(words.closingText, last)));
}

/** @param {RollCall} roll */
export function remove(roll) {
  const [stakes, check] = [box(""), noNewHelp(roll)];
  const send = async () => erase(address(rollCallPath(roll.id), { despite_help: (await check()) ? "true" : undefined }));
  showLive(stakes, roll, atStake, confirmSheet(words.delete, words.deleteRollCallNote, send, stakes));
}
