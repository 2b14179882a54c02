// The frame of the screens that come before the chat page, or in its place.

import { box, element, icon, setChildren } from "./dom.js";
import { explainStep, phrases } from "./phrases.js";
import { languages, locale, setLanguage, words } from "./words.js";

/** @import {Child} from "./dom.js" */

Object.assign(document.documentElement, { lang: locale, dir: words.direction });

/**
 * @param {string} id
 * @param {{title: string, grave?: boolean}} head
 * @param {Child[]} children
 */
export function show(id, { title, grave }, ...children) {
  const language = element("select", { id: "language", ariaLabel: words.chooseLanguage, onchange: () => setLanguage(language.value) },
    ...Object.entries(languages).map(([value, each]) => element("option", { value, selected: each === words }, each.language)));
  const emblem = grave ? element("span", { className: "emblem" }, icon("abandoned")) : element("img", { className: "emblem", src: "icon.svg", alt: "" });
  document.title = "Driftwood";
  document.body.replaceChildren(element("div", { id, className: "screen" }, language, emblem, element("h1", {}, title), ...children));
}

/** @param {string} sentence */
export const say = (sentence) => element("p", {}, sentence);

/** @param {string[]} sentences */
export const steps = (sentences) => element("ol", {}, ...sentences.map((sentence) => element("li", {}, sentence)));

/**
 * Folds away a cause that only the operator can use, and that is not translated.
 * @param {string} cause
 */
export const details = (cause) => !!cause && element("details", {}, element("summary", {}, phrases.forOperator), element("p", { dir: "ltr" }, cause));

/**
 * Makes a form that is shut while its work runs, and says why that has failed.
 * @param {string} label of its button
 * @param {(report: (doing: string) => void) => Promise<unknown>} work
 * @param {Child[]} fields
 */
export function form(label, work, ...fields) {
  const problem = element("p", { className: "problem", role: "alert" });
  const [cause, doing] = [box(""), element("span", { role: "status" })];
  const working = box("working", element("progress", {}), doing);
  const all = element("fieldset", {}, ...fields, problem, element("button", { className: "solid" }, label));
  const made = element("form", {}, all, working, cause);
  working.hidden = cause.hidden = true;
  made.onsubmit = async (event) => {
    event.preventDefault();
    all.disabled = cause.hidden = true;
    working.hidden = false;
    problem.textContent = doing.textContent = "";
    try {
      await work((sentence) => (doing.textContent = sentence));
    } catch (error) {
      const explained = explainStep(error);
      problem.textContent = explained.sentence;
      setChildren(cause, details(explained.cause));
      cause.hidden = !explained.cause;
    }
    all.disabled = false;
    working.hidden = true;
  };
  return made;
}

/** @param {string} id */
export const passphraseInput = (id) => element("input", { id, type: "password", required: true, autocomplete: "off" });
