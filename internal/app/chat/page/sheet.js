// Dialogs, which rise from the bottom on a phone, and short notices.

import { box, button, element, icon, iconButton, text } from "./dom.js";
import { wasSeen } from "./touch.js";
import { explain, words } from "./words.js";

/** @import {Child, Icon} from "./dom.js" */
/** @typedef {[Icon, string, () => unknown] | false | undefined} Choice */

const toastMs = 6000;

/** Has a change event whenever a dialog has opened or closed. */
export const sheets = new EventTarget();

/**
 * Opens a dialog in place of any other. Its attempt closes it, or shows why the work failed.
 * @param {string} title
 * @param {Child[]} children
 */
export function sheet(title, ...children) {
  closeSheet();
  return sheetAbove(title, ...children);
}

/**
 * Opens a dialog over any other, which stays as it is.
 * @param {string} title
 * @param {Child[]} children
 */
function sheetAbove(title, ...children) {
  const problem = element("p", { className: "problem", role: "alert", dir: "auto" });
  /** @type {HTMLDialogElement} */
  const dialog = element("dialog", { ariaLabel: title, tabIndex: -1 },
    element("header", {}, element("h2", {}, text("", title)), iconButton("close", words.close, () => close(dialog))),
    problem, box("content", ...children));
  dialog.onclose = () => close(dialog);
  dialog.onmousedown = ({ target }) => {
    // A form holds what the user has typed or recorded, so a stray touch must not close it.
    if (target === dialog && !dialog.querySelector("form") && wasSeen(dialog)) close(dialog);
  };
  document.body.append(dialog);
  dialog.showModal();
  dialog.focus();
  sheets.dispatchEvent(new Event("change"));
  let busy = false;
  const attempt = async (/** @type {() => Promise<unknown>} */ work) => {
    if (busy) return;
    busy = true;
    problem.textContent = "";
    // The user may have closed the dialog meanwhile, and must still learn that her work has failed.
    await work().then(() => close(dialog), (error) => (dialog.isConnected ? (problem.textContent = explain(error)) : toast(explain(error))));
    busy = false;
  };
  return { dialog, attempt };
}

export function closeSheet() {
  for (const dialog of document.querySelectorAll("dialog")) close(dialog);
}

/**
 * Closes a dialog when what it is about leaves the page, so that it shows nothing that has been erased.
 * @param {HTMLDialogElement} dialog
 * @param {Element | null} subject
 */
export function closeWith(dialog, subject) {
  const watcher = new MutationObserver(() => {
    if (!subject?.isConnected) close(dialog);
    if (!dialog.isConnected) watcher.disconnect();
  });
  watcher.observe(document.body, { childList: true, subtree: true });
}

/** @param {HTMLDialogElement} dialog */
function close(dialog) {
  if (!dialog.isConnected) return;
  dialog.close();
  dialog.remove();
  sheets.dispatchEvent(new Event("change"));
  // Chromium gives a field its focus back without a caret, so typing would go nowhere.
  const focused = document.activeElement;
  if (!(focused instanceof HTMLTextAreaElement)) return;
  focused.blur();
  focused.focus();
}

/**
 * @param {string} title
 * @param {string} label of the button that submits it
 * @param {() => Promise<unknown>} work
 * @param {Child[]} children
 */
export function formSheet(title, label, work, ...children) {
  closeSheet();
  return formAbove(title, label, work, ...children);
}

/**
 * The same, over any other dialog.
 * @param {string} title
 * @param {string} label
 * @param {() => Promise<unknown>} work
 * @param {Child[]} children
 */
export function formAbove(title, label, work, ...children) {
  const form = element("form", {}, ...children, element("button", { className: "solid" }, label));
  const opened = sheetAbove(title, form);
  form.onsubmit = (event) => {
    event.preventDefault();
    opened.attempt(work);
  };
  form.querySelector("input")?.focus();
  return opened;
}

/**
 * Asks before something that cannot be undone.
 * @param {string} label
 * @param {string} question
 * @param {() => Promise<unknown>} work
 * @param {Child} [subject]
 */
export function confirmSheet(label, question, work, subject) {
  const { attempt, dialog } = sheet(label, subject, element("p", {}, question), button(label, () => attempt(work), "solid danger"));
  return dialog;
}

/** @param {Choice[]} all */
export function choices(...all) {
  return box("choices", ...all.filter((choice) => !!choice).map(([name, label, act]) => {
    const onclick = () => {
      closeSheet();
      act();
    };
    return element("button", { type: "button", onclick }, icon(name), label);
  }));
}

/**
 * @param {string} label
 * @param {HTMLElement} input
 */
export const field = (label, input) => element("label", {}, label, input);

/** @param {Child[]} children */
export function toast(...children) {
  document.getElementById("toast")?.remove();
  const shown = element("div", { id: "toast", role: "status", dir: "auto", onclick: () => shown.remove() }, ...children);
  (document.querySelector("main") ?? document.body).append(shown); // there it covers no question
  setTimeout(() => shown.remove(), toastMs);
}

/**
 * Runs something that the user asked for outside a dialog, and says why if it fails.
 * @param {() => Promise<unknown>} work
 */
export const attempt = (work) => work().catch((error) => toast(explain(error)));
