// The screens that say why no device runs in this window, and what to do.

import { button, element } from "./dom.js";
import { phrases } from "./phrases.js";
import { details, say, show, steps } from "./screen.js";

/** @import {Child} from "./dom.js" */
/** @typedef {keyof typeof phrases.endings} Ending */

/**
 * @param {Ending} ending
 * @param {string} cause
 * @param {Child[]} choices in place of the button that starts the app again
 */
export function showEnd(ending, cause, ...choices) {
  const { title, why, advice, again } = phrases.endings[ending];
  document.body = document.createElement("body"); // with no dialog of the chat page's left open
  show(ending, { title, grave: ending !== "elsewhere" && ending !== "wiped" }, say(why), advice.length > 0 && steps(advice),
    ...(choices.length ? choices : [!!again && button(again, () => location.replace("/"), "solid")]),
    ending === "failed" && element("a", { className: "plain", href: "/?install" }, phrases.repair),
    details(cause));
}
