// Chooses the language. To add one, copy languages/en.js, translate it and list it here.

import { Refusal } from "./api.js";
import ar from "./languages/ar.js";
import en from "./languages/en.js";
import es from "./languages/es.js";
import fr from "./languages/fr.js";

/** @type {Record<string, typeof en>} */
export const languages = { en, ar, es, fr };

const base = (/** @type {string} */ tag) => tag.split("-")[0];
// The page's port changes at each start, and only a cookie outlasts that. Earlier releases used the local storage.
const chosen = document.cookie.match(/(?:^|; )chat-language=([a-z]+)/)?.[1];
const wanted = [chosen ?? localStorage.getItem("language") ?? "", ...navigator.languages];

/** The user's locale, such as ar-SY, which also sets how dates and numbers are written. */
export const locale = wanted.find((tag) => Object.hasOwn(languages, base(tag))) ?? "en";
export const words = languages[base(locale)];

/** @param {string} tag */
export function setLanguage(tag) {
  document.cookie = `chat-language=${tag}; path=/; max-age=34560000; samesite=strict`;
  location.reload();
}

/**
 * Translates a sentence of the device's, or leaves it in English. In a translation, {n} stands for its first number.
 * One whose English ends at the first colon stands for every sentence that starts so.
 * @param {string} sentence
 */
export function fromDevice(sentence) {
  const [n] = sentence.match(/\d+/) ?? [""];
  return words.device[sentence] ?? words.device[sentence.replace(/\d+/, "{n}")]?.replace("{n}", n) ?? words.device[sentence.replace(/:.*/s, ":")] ?? sentence;
}

/** @param {unknown} error */
export function explain(error) {
  if (error instanceof Refusal) return words.errors[error.code] ?? fromDevice(error.message);
  if (error instanceof TypeError) return words.stopped; // how fetch fails
  return error instanceof Error ? error.message : String(error);
}
