// The words of the app's own screens, in the chat page's language.

import { Refusal } from "./api.js";
import ar from "./languages/app-ar.js";
import en from "./languages/app-en.js";
import es from "./languages/app-es.js";
import fr from "./languages/app-fr.js";
import { locale, words } from "./words.js";

/** @type {Record<string, typeof en>} */
export const languages = { en, ar, es, fr };

export const phrases = languages[locale.split("-")[0]] ?? en;

/** A Mistake is in what the user has typed, and its message is in her language. */
export class Mistake extends Error {}

/**
 * The device's own sentences speak of commands and folders, so they are kept for the operator.
 * @param {unknown} error
 */
export function explainStep(error) {
  if (error instanceof Mistake) return { sentence: error.message, cause: "" };
  const known = error instanceof Refusal && (phrases.errors[error.code] ?? words.errors[error.code]);
  return known ? { sentence: known, cause: "" } : { sentence: phrases.didNotWork, cause: error instanceof Error ? error.message : String(error) };
}
