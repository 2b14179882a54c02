// The local API, as the page uses it. docs/local-api.md describes the objects.

import { host } from "./host.js";

/**
 * @typedef {{lat: number, lon: number, accuracy_m?: number}} Place
 * @typedef {{name: string, type: string, size: number, preview?: string, bytes?: number, reason?: string,
 *   state: "pending" | "complete" | "declined" | "lost"}} Attachment
 * @typedef {{pos: number, id: string, sent: string, size: number, body?: string, expires?: string,
 *   conversation?: string, reply_to?: string, location?: Place, attachments?: Attachment[],
 *   unreadable?: "kept" | "dropped" | "garbled" | "incomplete"}} Mail
 * @typedef {Mail & {from: string, device?: string, to?: string, received?: string, written?: string, late?: boolean, order_unknown?: boolean, may_repeat?: boolean, before_call?: boolean,
 *   key_changed?: boolean, unlisted?: boolean, nearby?: boolean, card_confirmed?: string,
 *   display_name?: string, desk_name?: string, rollcall?: RollCallMark}} Incoming
 * @typedef {{id: string, kind: "question" | "close" | "safe" | "help", state: RollCall["state"] | "deleted", caller: string,
 *   topic?: string, team?: string, started: string, quiet?: boolean}} RollCallMark
 * @typedef {"queued" | "saved" | "delivered" | "cancelled" | "abandoned"} State
 * @typedef {Mail & {to: string, state: State, reason?: string, expires_in?: string, erased?: boolean,
 *   where?: {place: "recipient" | "courier" | "relays" | "two_relays", since: string}}} Outgoing
 * @typedef {{id: string, recipients: number} & Record<State, number>} Post
 * @typedef {{order: number, conversation: string, display_name?: string, desk_name?: string, excerpt?: string, incoming?: Incoming,
 *   outgoing?: Outgoing, post?: Post, rollcall?: RollCallMark,
 *   quote?: {order: number, from: string, body: string, file_name?: string, file_type?: string, has_location?: boolean, rollcall?: RollCallMark}}} Message
 * @typedef {{name: string, display_name: string}} Member
 * @typedef {Member & {desk_name?: string, teams: string[], key?: string, devices?: PersonsDevice[]}} Contact
 * @typedef {{name: string, key: string, joined?: string, new?: boolean}} PersonsDevice
 * @typedef {{id: string, name: string, manager: string, managers: string[], announcements: boolean, version: number, size: number, unlisted_manager?: boolean, members?: Member[],
 *   state: "accepted" | "invited" | "left" | "removed" | "unknown", added_by?: string, doubts?: Doubt[]}} Team
 * @typedef {{id: number, from: string, add?: string[], remove?: string[], appoint?: string[], demote?: string[], announcements?: boolean}} Doubt
 * @typedef {{body: string, reply_to?: string, unkept?: number, id?: string, tag?: string}} Draft
 * @typedef {{id: string, body: string, written: string, reply_to?: string, location?: Place, expires_in?: string,
 *   attachments?: Attachment[], unkept?: number, reason?: string, key_changed?: boolean, started?: boolean}} Unsent
 * @typedef {{id: string, order: number, name: string, display_name: string, desk_name?: string, team?: Team, unread: number,
 *   read: number, key_changed: boolean, request?: boolean, blocked?: boolean, draft?: Draft, unsent?: number, timer?: string, timer_by?: string, last?: Message,
 *   protected: {sending: boolean, receiving: boolean, asked?: boolean, not_before?: string, unchecked?: boolean}}} Conversation
 * @typedef {{from: string, after: number, at: string, unsure?: boolean}} Gap
 * @typedef {{name: string, address: string, devices?: PersonsDevice[], duty?: string[], on_duty?: boolean, directory?: string, key: string, network: string, version: number, expires: string, connected: string[],
 *   way?: "direct" | "bridge" | "lender", bridges?: number, bridges_only?: boolean, bridges_blocked?: boolean, bridges_cautious?: boolean,
 *   can_send: boolean, expired: boolean, cut_off: boolean, protection: "none" | "passphrase" | "key",
 *   lending?: {cap: number, used: number, borrowers?: {name: string, used: number}[]},
 *   pouches?: {courier: boolean, carrying: number, unposted: number},
 *   room_wanted?: number, copied?: boolean, camp?: {members: number}, warning?: string}} Status
 * @typedef {"help" | "not_reached" | "reached" | "seen" | "safe" | "revoked" | "reported_safe"} PersonState
 * @typedef {"phone" | "arrival"} Clock
 * @typedef {{state: "safe" | "help", time?: string, time_by?: Clock, device?: string, text?: string, location?: Place}} Answer
 * @typedef {{name: string, display_name?: string, desk_name?: string, state: PersonState, time?: string, text?: string, answers?: Answer[],
 *   doubt?: "mail_lost" | "new_phone" | "order_unknown" | "not_receiving" | "mail_waiting" | "cell_down", revoked?: boolean, unasked?: boolean, reason?: string, checked?: string,
 *   calling?: boolean, report?: {by: string, by_name?: string, how: string, time: string}}} Person
 * @typedef {{id: string, caller: string, display_name?: string, desk_name?: string, mine: boolean, text: string, started: string, asked: number, alerts: number,
 *   state: "open" | "closed" | "expired", closing_text?: string, counts?: Record<PersonState | "unknown", number>,
 *   team?: string, time_by?: Clock, hindrance?: "expired" | "revoked" | "copied" | "no_room", text_cut?: boolean, put_away?: boolean, not_asked?: string[],
 *   shared_by?: string, as_of?: string, stale?: boolean, no_alarm?: boolean,
 *   recovered?: boolean, uncounted?: boolean, unconfirmed?: boolean, late_help?: boolean, revoked?: boolean, owed: boolean, quiet?: boolean, blocked?: boolean, hears_help?: boolean, backlog?: boolean, answered_on?: string, help_elsewhere?: boolean, seen: boolean, answers?: Answer[], delivery?: State}} RollCall
 * @typedef {{id: string, from: string, device: string, desk_name?: string, mine: boolean, revoked?: boolean, to: string[], text?: string, location?: Place,
 *   since: string, updated: string, withheld?: string[], hindrance?: "no_duty" | "no_dispatcher" | "expired" | "revoked", put_away?: boolean,
 *   state: "not_sent" | "saved" | "delivered" | "taken" | "closed", ringing?: boolean, by?: string, by_name?: string, reply?: string, at?: string}} HelpCall
 * @typedef {{colleagues: {name: string, desk_name: string, job?: string, station?: string}[], more: boolean}} Found
 * @typedef {Record<string, string | number | undefined>} Query
 */

/** Bodies above this many bytes are fetched only when they are shown. */
export const maxBody = 4096;

/** An error that the device itself reports. */
export class Refusal extends Error {
  /** @param {{error: string, code: string}} line */
  constructor({ error, code }) {
    super(error);
    this.code = code;
    /** After the other errors, what was asked for may still have been done, or can be done later. */
    this.final = !["stopped", "unwritten", "locked"].includes(code);
  }
}

/**
 * Adds the parameters that have a value to a path.
 * @param {string} path
 * @param {Query} query
 */
export function address(path, query) {
  const given = Object.entries(query).filter(([, value]) => value !== undefined && value !== "");
  return `${path}?${new URLSearchParams(given.map(([name, value]) => [name, String(value)]))}`;
}

/** @param {string} id */
export const conversationPath = (id) => `v1/conversations/${encodeURIComponent(id)}`;
/**
 * @param {string} conversation
 * @param {string} id
 */
export const unsentPath = (conversation, id) => `${conversationPath(conversation)}/unsent/${encodeURIComponent(id)}`;
/** @param {string} id */
export const teamPath = (id) => `v1/teams/${encodeURIComponent(id)}`;
/** @param {string} id */
export const rollCallPath = (id) => `v1/rollcalls/${id}`;
/** @param {Message} message */
export const mailOf = (message) => /** @type {Mail} */ (message.incoming ?? message.outgoing);
/** @param {Message} message */
export const mailPath = (message) => `v1/${message.incoming ? "inbox" : "outbox"}/${mailOf(message).pos}`;
/** @param {string} id of a conversation */
export const isTeam = (id) => id.includes("@");

/**
 * Yields the lines of an answer in the batches that they come in, and throws the error that one reports.
 * @param {string} url
 * @param {RequestInit} [init]
 * @returns {AsyncGenerator<any[]>}
 */
export async function* batches(url, init) {
  const response = await host.fetch(url, init);
  if (!response.ok && response.headers.get("Content-Type") !== "application/x-ndjson") {
    throw new Error(await response.text());
  }
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  try {
    for (let chunk; (chunk = await reader?.read()) && !chunk.done; ) {
      const whole = (rest + chunk.value).split("\n");
      rest = whole.pop() ?? "";
      const objects = whole.map((line) => JSON.parse(line));
      if (objects.at(-1)?.error) throw new Refusal(objects.at(-1));
      yield objects;
    }
  } finally {
    reader?.cancel().catch(() => {});
  }
}

/**
 * Returns the lines of an answer, and hangs up once it has enough.
 * @param {string} url
 * @param {RequestInit} [init]
 * @param {number} [enough]
 */
export async function call(url, init, enough = Infinity) {
  const objects = [];
  for await (const batch of batches(url, init)) {
    for (const object of batch) objects.push(object);
    if (objects.length >= enough) break;
  }
  return objects.slice(0, enough);
}

/**
 * @param {string} url
 * @param {BodyInit} [body]
 */
export const post = (url, body) => call(url, { method: "POST", body });
/** @param {string} url */
export const erase = (url) => call(url, { method: "DELETE" });

/**
 * Returns a body or an attachment.
 * @param {string} url
 */
export async function download(url) {
  const response = await host.fetch(url);
  if (!response.ok) throw new Refusal(await response.json());
  return response.blob();
}

/**
 * Returns a body as text, if it is UTF-8.
 * @param {Blob} body
 */
export async function textOf(body) {
  const bytes = await body.arrayBuffer();
  try {
    return new TextDecoder("utf-8", { fatal: true }).decode(bytes);
  } catch {
    return undefined;
  }
}
