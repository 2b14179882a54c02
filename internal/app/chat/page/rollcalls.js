// Keeps roll calls in sight, above whatever else the page shows.

import { call, post, rollCallPath } from "./api.js";
import { canPutAway, openQuestion, question, standing } from "./answering.js";
import { startRollCall } from "./calling.js";
import { arrange, box, button, element, icon, text } from "./dom.js";
import { firstLine } from "./format.js";
import { refreshDialogs } from "./live.js";
import { who } from "./names.js";
import { ending, origin } from "./origin.js";
import { paced } from "./pace.js";
import { attempt, choices, sheet, sheets } from "./sheet.js";
import { openTable, summary } from "./table.js";
import { isUncovered, topDialog } from "./touch.js";
import { words } from "./words.js";

/** @import {RollCall} from "./api.js" */

/** More rows than this would leave a phone no room for its conversations. Calls for help are shown all the same, up to the second number. */
const [mostRows, mostUrgentRows] = [2, 6];
/** A question that has pushed another aside stays this long. A stream of new ones would otherwise leave no time to answer. */
const holdMs = 10_000;

export class RollCalls {
  #asking = element("div", { id: "asking", role: "alert" });
  #rows = box("");
  /** All of them, while a dialog lists those. */
  #listed = box("recipients");
  view = element("aside", { id: "rollcalls", ariaLabel: words.rollCalls }, this.#asking, this.#rows);
  /** @type {RollCall[]} */
  #all = [];
  /** The question that was put up last. */
  #shown = { id: "", isHeld: false };

  /** @param {() => unknown} onEnd follows a change in which of them are open */
  constructor(onEnd) {
    const states = () => this.#all.map(({ id, state }) => id + state).join();
    this.refresh = paced(async () => {
      refreshDialogs();
      const before = states();
      this.#all = await call("v1/rollcalls");
      if (states() !== before) onEnd();
      await this.draw();
    });
    sheets.addEventListener("change", () => {
      this.#raise();
      this.refresh();
    });
  }

  /** One question is asked at a time. Only that one counts as seen, and only while someone can be looking. */
  async draw() {
    const all = inTurn(this.#all);
    const asked = this.#choose(all.filter(({ owed }) => owed));
    const others = all.filter((roll) => roll !== asked && matters(roll)).toSorted((a, b) => urgency(b) - urgency(a));
    const [urgent, plain] = [others.filter(hasHelp).slice(0, mostUrgentRows), others.filter((roll) => !hasHelp(roll))];
    const room = Math.max(mostRows - urgent.filter(({ state }) => state === "open").length, 0);
    const shown = others.filter((roll) => urgent.includes(roll) || plain.slice(0, room).includes(roll));
    arrange(this.#asking, [asked && question(asked, others.some((roll) => !roll.counts && hasHelp(roll)))]);
    this.#raise();
    arrange(this.#rows, [
      ...shown.map(rowOf),
      others.length > shown.length && { key: [], make: () => button(words.showMore, () => this.openAll()) },
    ]);
    arrange(this.#listed, this.#listed.isConnected ? this.#all.map(rowOf) : []);
    if (asked && !asked.seen && isUncovered(this.#asking) && document.hasFocus()) await post(`${rollCallPath(asked.id)}/seen`);
  }

  /** @param {RollCall[]} owed in turn */
  #choose(owed) {
    const asked = owed.find(({ id }) => id === this.#shown.id && this.#shown.isHeld) ?? owed.at(0);
    if (!asked || asked.id === this.#shown.id) return asked;
    const shown = { id: asked.id, isHeld: owed.some(({ id }) => id === this.#shown.id) };
    this.#shown = shown;
    setTimeout(() => {
      shown.isHeld = false;
      this.refresh();
    }, holdMs);
    return asked;
  }

  /** Nothing outside a dialog can be touched, so the question moves into it, unless that shows the same one. */
  #raise() {
    const top = topDialog();
    const home = top && !top.querySelector(`.content .question[data-id="${this.#shown.id}"]`) ? top : this.view;
    if (this.#asking.parentElement !== home) home.prepend(this.#asking);
  }

  hide() {
    this.#all = [];
    this.draw();
  }

  openAll() {
    sheet(words.rollCalls, choices(["rollcall", words.newRollCall, () => attempt(startRollCall)]), this.#listed);
    arrange(this.#listed, this.#all.map(rowOf));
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
const hasHelp = ({ counts, answers = [], help_elsewhere }) => !!counts?.help || !!help_elsewhere || answers.at(-1)?.state === "help";

/**
 * Her own call for help comes first, and a roll call that has ended comes last.
 * @param {RollCall} roll
 */
function urgency(roll) {
  if (hasHelp(roll) && !roll.counts) return 3;
  if (roll.state !== "open") return -1;
  return hasHelp(roll) ? 2 : Number(roll.owed);
}

/**
 * One that has ended stays in sight until its calls for help are put away, and her own until the caller has it.
 * @param {RollCall} roll
 */
function matters(roll) {
  return (roll.state === "open" && !roll.quiet) || canPutAway(roll) || (roll.answers?.at(-1)?.state === "help" && roll.delivery !== "delivered");
}

/**
 * @param {RollCall} roll
 * @returns {import("./dom.js").Part}
 */
const rowOf = (roll) => ({ key: [roll.id], make: () => element("button", { className: "row" }), update: (made) => fillRow(made, roll) });

/**
 * @param {HTMLElement} row
 * @param {RollCall} roll
 */
function fillRow(row, roll) {
  row.onclick = () => (roll.counts ? openTable(roll.id) : openQuestion(roll));
  const lines = () => box("lines", !roll.mine && who(roll.shared_by ?? roll.caller, roll.display_name, roll.desk_name), text(roll.counts ? "who" : "last", firstLine(roll.text)),
    origin(roll), ending(roll), box("facts", ...(roll.counts ? summary(roll) : standing(roll))));
  arrange(row, [{ key: [], make: () => box("timer", icon("rollcall")) }, { key: [roll], make: lines }]);
}
