// Keeps roll calls in sight, above whatever else the page shows.

import { call, post, rollCallPath } from "./api.js";
import { ending, openQuestion, question, standing } from "./answering.js";
import { arrange, box, button, element, icon, text } from "./dom.js";
import { firstLine } from "./format.js";
import { who } from "./names.js";
import { paced } from "./pace.js";
import { attempt, choices, sheet } from "./sheet.js";
import { openTable, refreshTable, startRollCall, summary } from "./table.js";
import { words } from "./words.js";

/** @import {RollCall} from "./api.js" */

/** More rows than this would leave a phone no room for its conversations. */
const mostRows = 2;

export class RollCalls {
  #asking = element("div", { role: "alert" });
  #rows = box("");
  view = element("aside", { id: "rollcalls", ariaLabel: words.rollCalls }, this.#asking, this.#rows);
  /** @type {RollCall[]} */
  #all = [];

  refresh = paced(async () => {
    refreshTable();
    this.#all = await call("v1/rollcalls");
    await this.draw();
  });

  /** One question is asked at a time. Only that one counts as seen, and only while someone can be looking. */
  async draw() {
    const all = inTurn(this.#all);
    const asked = all.find(({ owed }) => owed);
    const others = all.filter((roll) => roll !== asked && matters(roll)).toSorted((a, b) => urgency(b) - urgency(a));
    arrange(this.#asking, [asked && { key: [asked.id, asked.state, asked.display_name, asked.desk_name, asked.revoked], make: () => question(asked) }]);
    arrange(this.#rows, [
      ...others.slice(0, mostRows).map((roll) => ({ key: [roll.id], make: () => element("button", { className: "row" }), update: (/** @type {HTMLElement} */ made) => fillRow(made, roll) })),
      others.length > mostRows && { key: [], make: () => button(words.showMore, () => this.openAll()) },
    ]);
    if (asked && !asked.seen && !document.hidden && document.hasFocus()) await post(`${rollCallPath(asked.id)}/seen`);
  }

  hide() {
    this.#all = [];
    this.draw();
  }

  openAll() {
    sheet(words.rollCalls, choices(["rollcall", words.newRollCall, () => attempt(startRollCall)]),
      box("recipients", ...this.#all.map((roll) => fillRow(element("button", { className: "row" }), roll))));
  }
}

/**
 * Puts first the callers who are owed the fewest answers, so that nobody buries another's question under many of her own.
 * @param {RollCall[]} newestFirst
 */
function inTurn(newestFirst) {
  const owedTo = new Map();
  for (const { caller, owed } of newestFirst) owedTo.set(caller, (owedTo.get(caller) ?? 0) + Number(owed));
  return newestFirst.toSorted((a, b) => owedTo.get(a.caller) - owedTo.get(b.caller));
}

/** @param {RollCall} roll */
const urgency = ({ owed, counts }) => (counts?.help ? 2 : Number(owed));

/**
 * One that has ended stays in sight while a call for help is unsettled: the caller has not closed it since, or does not have it yet.
 * @param {RollCall} roll
 */
function matters({ state, counts, late_help, answers = [], delivery }) {
  if (state === "open") return true;
  return counts ? late_help || (counts.help > 0 && state === "expired") : answers.at(-1)?.state === "help" && delivery !== "delivered";
}

/**
 * @param {HTMLElement} row
 * @param {RollCall} roll
 */
function fillRow(row, roll) {
  row.onclick = () => (roll.mine ? openTable(roll.id) : openQuestion(roll));
  const lines = () => box("lines", !roll.mine && who(roll.caller, roll.display_name, roll.desk_name), text(roll.mine ? "who" : "last", firstLine(roll.text)),
    ending(roll), box("facts", ...(roll.mine ? summary(roll) : standing(roll))));
  arrange(row, [{ key: [], make: () => box("timer", icon("rollcall")) }, { key: [roll], make: lines }]);
  return row;
}
