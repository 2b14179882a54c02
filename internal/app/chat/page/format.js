// Writes sentences, numbers and times as the user's locale does.

import { mailOf } from "./api.js";
import { locale, words } from "./words.js";

/** @import {Message, Place} from "./api.js" */
/** @import {Plural} from "./languages/en.js" */

const plurals = new Intl.PluralRules(locale);
export const number = new Intl.NumberFormat(locale).format;
export const clock = new Intl.DateTimeFormat(locale, { timeStyle: "short" }).format;
export const moment = new Intl.DateTimeFormat(locale, { dateStyle: "medium", timeStyle: "short" }).format;
const longDate = new Intl.DateTimeFormat(locale, { dateStyle: "full" }).format;
const shortDate = new Intl.DateTimeFormat(locale, { dateStyle: "short" }).format;

/**
 * Fills in a sentence. Each text is isolated, so that a name in another script cannot reorder the rest.
 * @param {string} sentence
 * @param {Record<string, string | number>} values
 */
export function fill(sentence, values) {
  return sentence.replace(/\{(\w+)\}/g, (_, name) => {
    const value = values[name];
    return typeof value === "number" ? number(value) : `\u2068${value}\u2069`;
  });
}

/**
 * @param {Plural} forms
 * @param {number} n
 */
export const count = (forms, n) => fill(forms[plurals.select(n)] ?? forms.other, { n });

/**
 * @param {number} value
 * @param {string} unit
 * @param {"short" | "long"} [unitDisplay]
 */
export function amount(value, unit, unitDisplay = "short") {
  return value.toLocaleString(locale, { style: "unit", unit, unitDisplay, maximumFractionDigits: value < 10 ? 1 : 0 });
}

/** @param {number} bytes */
export const size = (bytes) => (bytes < 1e6 ? amount(Math.ceil(bytes / 100) / 10, "kilobyte") : amount(bytes / 1e6, "megabyte"));

/** @param {string} seconds such as 300s */
export function duration(seconds) {
  const n = parseInt(seconds);
  const [unit, length] = Object.entries({ week: 604800, day: 86400, hour: 3600, minute: 60 }).find(([, each]) => n % each === 0) ?? ["second", 1];
  return amount(n / length, unit, "long");
}

/** @param {Place} place */
export const coordinates = ({ lat, lon }) => `${lat.toFixed(5)}, ${lon.toFixed(5)}`;

/**
 * When a message was sent. A sender's clock can give a time that no date can hold.
 * @param {Message} message
 */
export const timeOf = (message) => Date.parse(mailOf(message).sent) || 0;

/**
 * @param {number} at
 * @param {number} days
 */
function wasDaysAgo(at, days) {
  const then = new Date();
  then.setDate(then.getDate() - days);
  return then.toDateString() === new Date(at).toDateString();
}

/** @param {number} at */
export function day(at) {
  if (wasDaysAgo(at, 0)) return words.today;
  return wasDaysAgo(at, 1) ? words.yesterday : longDate(at);
}

/** @param {number} at */
export function briefly(at) {
  if (wasDaysAgo(at, 0)) return clock(at);
  return wasDaysAgo(at, 1) ? words.yesterday : shortDate(at);
}

/**
 * Says in a line what a message is.
 * @param {Message} message
 */
export function gist(message) {
  const { body, location, attachments: [attachment] = [] } = mailOf(message);
  if (body) return body.slice(0, 200);
  if (attachment) return attachment.type.startsWith("image/") ? words.photo : attachment.name;
  return location ? words.location : words.message;
}

/** @param {Message} message */
export const author = (message) => (message.incoming ? message.display_name || message.incoming.from : words.you);

/**
 * A manager belongs to the team, listed or not.
 * @param {import("./api.js").Team} team
 */
export const headcount = ({ size, unlisted_manager }) => count(words.members, size + Number(!!unlisted_manager));
