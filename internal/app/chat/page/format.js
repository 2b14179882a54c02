// Writes sentences, numbers and times as the user's locale does.

import { mailOf } from "./api.js";
import { nameOf } from "./names.js";
import { locale, words } from "./words.js";

/** @import {Message, Place} from "./api.js" */
/** @import {Plural} from "./languages/en.js" */

const plurals = new Intl.PluralRules(locale);
export const number = new Intl.NumberFormat(locale).format;

/** @type {Record<"clock" | "moment" | "longDate" | "shortDate", Intl.DateTimeFormat>} */
let times;

/** A formatter keeps the time zone that it was made in, so this makes them again if the machine has moved to another. */
export function followZone() {
  if (times?.clock.resolvedOptions().timeZone === new Intl.DateTimeFormat().resolvedOptions().timeZone) return;
  times = {
    clock: new Intl.DateTimeFormat(locale, { timeStyle: "short" }),
    moment: new Intl.DateTimeFormat(locale, { dateStyle: "medium", timeStyle: "short" }),
    longDate: new Intl.DateTimeFormat(locale, { dateStyle: "full" }),
    shortDate: new Intl.DateTimeFormat(locale, { dateStyle: "short" }),
  };
}
followZone();

/** @param {number} at */
export const clock = (at) => times.clock.format(at);
/** @param {number} at */
export const moment = (at) => times.moment.format(at);

const characters = new Intl.Segmenter();

/**
 * Moves a place in a text back to the start of its character, so that a cut there leaves no half of an emoji.
 * @param {string} content
 * @param {number} at
 */
export const boundary = (content, at) => characters.segment(content).containing(at)?.index ?? Math.max(at, 0);

/**
 * Returns as much of a text as a line could show.
 * @param {string} content
 */
export const firstLine = (content) => content.slice(0, boundary(content, 200));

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
 * Writes a place as the device reads it.
 * @param {Place} place
 */
export const asLocation = ({ lat, lon, accuracy_m = 0 }) => `${lat.toFixed(7)}, ${lon.toFixed(7)}, ${accuracy_m}`;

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
  return wasDaysAgo(at, 1) ? words.yesterday : times.longDate.format(at);
}

/**
 * Gives the date too, unless that is today's.
 * @param {number} at
 */
export const dated = (at) => (wasDaysAgo(at, 0) ? clock(at) : moment(at));

/**
 * Marks a time that is not the relays'.
 * @param {string} when
 * @param {import("./api.js").Clock | undefined} by
 */
export const byClock = (when, by) => (by ? fill(words.timeBy[by], { when }) : when);

/** @param {number} at */
export function briefly(at) {
  if (wasDaysAgo(at, 0)) return clock(at);
  return wasDaysAgo(at, 1) ? words.yesterday : times.shortDate.format(at);
}

/**
 * Says in a line what a message is.
 * @param {Message} message
 */
export function gist(message) {
  const { body = message.excerpt, location, attachments: [attachment] = [] } = mailOf(message);
  const { kind, state = "open", topic = "" } = message.rollcall ?? {};
  if (kind === "question" && state !== "open") return words.rollCallEnded[state];
  if (!body) return kindOf(attachment, !!location);
  const said = firstLine(inOwnWords(message.rollcall, body));
  if (kind === "close") return fill(words.endsWith, { topic: topic.length > 24 ? `${topic.slice(0, boundary(topic, 24))}…` : topic, text: said });
  return kind === "help" || kind === "safe" ? `${said} · ${fill(words.answerTo, { topic })}` : said;
}

/**
 * Translates the word with which an answer to a roll call begins.
 * @param {import("./api.js").RollCallMark | undefined} mark
 * @param {string} body
 */
export function inOwnWords(mark, body) {
  if (mark?.kind === "help") return body.replace(/^HELP(?=: |$)/, words.helpWord);
  return mark?.kind === "safe" ? body.replace(/^SAFE(?=: |$)/, words.safeWord) : body;
}

/**
 * Gives as much of a roll call's id as the commands need. It is the same on every phone, so it can be said over a radio.
 * @param {string} id
 */
export const callNumber = (id) => fill(words.callNumber, { number: id.slice(0, 4) });

/**
 * Lists the first few of many names.
 * @param {string[]} names
 */
export function someOf(names) {
  const few = 10;
  const name = names.slice(0, few).join(", ");
  return names.length > few ? fill(words.andMore, { name, n: names.length - few }) : name;
}

/**
 * Names a message that has no text.
 * @param {{name: string, type: string} | undefined} attachment its first
 * @param {boolean | undefined} location
 */
export function kindOf(attachment, location) {
  if (attachment?.type.startsWith("audio/")) return words.voiceNote;
  if (attachment) return attachment.type.startsWith("image/") ? words.photo : attachment.name;
  return location ? words.location : words.message;
}

/** @param {Message} message */
export const author = ({ incoming, desk_name }) => (incoming && !incoming.to ? nameOf(incoming.from, desk_name, desk_name) : words.you);

/**
 * A manager belongs to the team, listed or not.
 * @param {import("./api.js").Team} team
 */
export function headcount({ size, unlisted_manager, state }) {
  if (size > 0) return count(words.members, size + Number(!!unlisted_manager));
  return state === "left" || state === "removed" ? words.notInTeam : words.noList;
}
