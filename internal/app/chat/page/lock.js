// The lock screen. The program enforces the lock, so a reload or another tab does not get past it.

import { Refusal, call, post } from "./api.js";
import { element, icon } from "./dom.js";
import { LockedHelp } from "./lockhelp.js";
import { urgencyWatch } from "./notify.js";
import { sleep } from "./pace.js";
import { readKeys } from "./sealed.js";
import { field } from "./sheet.js";
import { readStatus } from "./status.js";
import { explain, words } from "./words.js";

const pollMs = 1000;

/** @param {unknown} error */
export const isLocked = (error) => error instanceof Refusal && error.code === "locked";

/**
 * The device has not started, since its folder waits for the passphrase.
 * @param {unknown} error
 */
const isShut = (error) => error instanceof Refusal && error.code === "not_started";

/** The longest that a draft's last write holds up the lock. */
const draftMs = 2000;

/**
 * Takes all off the screen at once, and resolves when the program has locked itself or has refused to.
 * @param {Promise<unknown> | undefined} saving a write that the lock would shut out
 */
export async function lockProgram(saving) {
  const hint = element("p", { className: "hint" });
  document.body.replaceChildren(element("div", { id: "locking" }, icon("lock"), element("h1", {}, words.locking), hint));
  setTimeout(() => (hint.textContent = words.notAnswering), 2 * draftMs);
  await Promise.race([saving, sleep(draftMs), new Promise((go) => addEventListener("pagehide", go, { once: true }))]);
  while (!(await call("lock", { method: "POST", keepalive: true }).then(() => true, (error) => error instanceof Refusal))) {
    hint.textContent = words.stopped;
    await sleep(pollMs);
  }
}

/** Resolves once the status and the keys have been read, which may take the passphrase in this tab or another. */
export async function untilUnlocked() {
  /** @type {(value?: unknown) => void} */
  let unlocked = () => {};
  const waiting = element("p", { className: "reason", role: "alert" });
  const note = element("p", { className: "hint" });
  const help = new LockedHelp();
  const screen = lockScreen(() => unlocked(), note, waiting, help.view);
  const whatIsUrgent = urgencyWatch();
  for (;;) {
    try {
      await readStatus();
      await readKeys();
      return await help.callIfAsked();
    } catch (error) {
      note.textContent = isShut(error) ? words.notStartedNote : words.lockedNote;
      if (!isLocked(error) && !isShut(error)) document.body.replaceChildren(element("p", { id: "banner", role: "alert" }, words.stopped));
      else if (!screen.isConnected) document.body.replaceChildren(screen);
      if (!help.view.contains(document.activeElement)) screen.querySelector("input")?.focus();
      if (isShut(error)) help.showShut();
      else await help.refresh();
      const said = await whatIsUrgent();
      if (said !== waiting.textContent) waiting.textContent = said;
    }
    await Promise.race([sleep(pollMs), new Promise((wake) => (unlocked = wake))]);
  }
}

/**
 * @param {() => void} unlocked
 * @param {HTMLElement} note
 * @param {HTMLElement} waiting
 * @param {HTMLElement} help
 */
function lockScreen(unlocked, note, waiting, help) {
  const passphrase = element("input", { id: "passphrase", type: "password", required: true });
  const problem = element("p", { className: "problem", role: "alert" });
  const form = element("form", { id: "locked" }, icon("lock"), element("h1", {}, words.locked), note,
    waiting, field(words.passphrase, passphrase), problem, element("button", { className: "solid" }, words.unlock), help);
  form.onsubmit = (event) => {
    event.preventDefault();
    post("unlock", passphrase.value).then(unlocked, (error) => (problem.textContent = explain(error)));
    passphrase.value = problem.textContent = "";
  };
  return form;
}
