// The help button of the screens that ask for the passphrase.

import { address, call, post } from "./api.js";
import { arrange, box, button, element } from "./dom.js";
import { fill } from "./format.js";
import { attempt } from "./sheet.js";
import { explain, words } from "./words.js";

/** @typedef {{can_call: boolean} & Partial<Pick<import("./api.js").HelpCall, "id" | "state" | "hindrance">>} Press */

/** A device that runs calls at the second touch. One that has not started has no keys yet, so it calls as soon as it is unlocked. */
export class LockedHelp {
  view = element("div", { id: "locked-help", role: "status" });
  /** @type {Press | undefined} unset while the device has not started */
  #press;
  #isAsked = false;
  #problem = "";

  /** Offers the call that waits for the passphrase. Nothing can tell yet whether the device has a duty address. */
  showShut() {
    this.#press = undefined;
    this.#draw();
  }

  async refresh() {
    const id = this.#press?.id;
    const [press] = await call(address("help", { id })).catch(() => []);
    if (!press || id !== this.#press?.id) return;
    this.#press = press;
    this.#draw();
  }

  /** Follows the right passphrase. */
  async callIfAsked() {
    if (this.#isAsked && !this.#press) await attempt(() => post("help"));
  }

  /** @param {boolean} isAsked */
  #ask(isAsked) {
    [this.#isAsked, this.#problem] = [isAsked, ""];
    this.#draw();
    if (!this.#press) document.getElementById("passphrase")?.focus();
  }

  async #callNow() {
    await post("help").then(([press]) => ([this.#press, this.#isAsked] = [press, false]), (error) => (this.#problem = `${explain(error)} ${words.useRadio}`));
    this.#draw();
  }

  #draw() {
    const { can_call = true, state, hindrance } = this.#press ?? {};
    const said = [
      state && fill(words.helpStates[state], { name: words.dutyDesk }),
      hindrance ? words.helpHindrances[hindrance] : state === "not_sent" && words.useRadio,
      this.#isAsked && !this.#press && words.callsOnceUnlocked,
      this.#problem,
    ].filter(Boolean).join(" ");
    const label = state && state !== "closed" ? words.callAgain : words.callForHelp;
    arrange(this.view, [
      !!said && { key: [said], make: () => box("reason", said) },
      this.#isAsked && !!this.#press && { key: ["now"], make: () => button(words.callNow, () => this.#callNow(), "solid danger") },
      this.#isAsked && { key: ["back"], make: () => button(words.back, () => this.#ask(false)) },
      can_call && !this.#isAsked && { key: [label], make: () => button(label, () => this.#ask(true), "plain danger") },
    ]);
  }
}
