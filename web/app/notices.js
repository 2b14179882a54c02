// Lines above the chat page, which stay until they are closed.

import { element, iconButton } from "./dom.js";
import { words } from "./words.js";

/** @import {Child} from "./dom.js" */

export const notices = element("div", { id: "notices", role: "status" });

/**
 * Shows a notice in place of any with the same id.
 * @param {string} id
 * @param {string} sentence
 * @param {Child} [action]
 */
export function notice(id, sentence, action) {
  notices.querySelector(`#${id}`)?.remove();
  /** @type {HTMLElement} */
  const made = element("div", { id, className: "notice" }, element("p", {}, sentence), action, iconButton("close", words.close, () => made.remove()));
  notices.append(made);
}
