// Shows who has a post, and who has not.

import { Refusal, address, call, teamPath } from "./api.js";
import { whereabouts } from "./camp.js";
import { arrange, box, element, icon, text } from "./dom.js";
import { count, fill } from "./format.js";
import { avatar, who } from "./names.js";
import { paced } from "./pace.js";
import { sheet } from "./sheet.js";
import { fromDevice, words } from "./words.js";

/** @import {Contact, Message, Outgoing, Post, Team} from "./api.js" */
/** @import {Part} from "./dom.js" */

/** @type {(() => unknown) | undefined} */
let refreshOpenPost;

/** Brings "Who has it" up to date, if that is open. */
export const refreshPost = () => refreshOpenPost?.();

/**
 * A copy that its recipient could not read has not reached them.
 * @param {Outgoing} copy
 */
const hasReached = ({ state, unreadable }) => state === "delivered" && !unreadable;

/** @param {Message} message */
export function openPost({ conversation, post }) {
  const list = box("recipients");
  const { dialog } = sheet(words.whoHasIt, list);
  /** @type {Promise<Team[]>} */
  const team = call(teamPath(conversation)).catch(() => []); // a team that was left has no names
  /** @type {Promise<Contact[]>} */
  const contacts = call("v1/contacts").catch(() => []);
  const draw = async () => {
    const deskNames = new Map((await contacts).map((contact) => [contact.name, contact.desk_name]));
    const names = new Map((await team)[0]?.members?.map((member) => [member.name, member.display_name]));
    /** @type {Outgoing[]} */
    const copies = await call(address("v1/outbox", { post: post?.id }));
    /** @type {Post[]} */
    const [tally] = await call(`v1/posts/${post?.id}`);
    // The tally still counts the copies that have disappeared, though their names went with them.
    const erased = tally.recipients - copies.length;
    const erasedUnreached = Math.min(tally.cancelled + (tally.abandoned ?? 0) - copies.filter(({ state }) => state === "cancelled" || state === "abandoned").length, erased);
    const rows = (/** @type {boolean} */ reached) => copies.filter((copy) => hasReached(copy) === reached).map((copy) => row(copy, names.get(copy.to), deskNames.get(copy.to)));
    arrange(list, [...group(words.notReachedHeading, rows(false), erasedUnreached), ...group(words.reachedHeading, rows(true), erased - erasedUnreached)]);
  };
  refreshOpenPost = paced(async () => {
    if (dialog.open) await draw().catch((error) => (error instanceof Refusal && error.code === "no_message" ? dialog.close() : Promise.reject(error)));
  });
  refreshOpenPost();
}

/**
 * @param {string} heading
 * @param {Part[]} rows
 * @param {number} erased how many more belong to it
 * @returns {(Part | false)[]}
 */
function group(heading, rows, erased) {
  const n = rows.length + erased;
  return [
    n > 0 && { key: [heading, n], make: () => element("h3", {}, fill(heading, { n })) },
    ...rows,
    erased > 0 && { key: [heading, "erased", erased], make: () => element("p", { className: "hint" }, count(words.erasedCopies, erased)) },
  ];
}

/**
 * Only someone who has the post gets a tick: in an emergency, "Saved" beside a name reads as "safe".
 * @param {Outgoing} copy
 * @param {string} [displayName]
 * @param {string} [deskName]
 * @returns {Part}
 */
function row(copy, displayName, deskName) {
  const { to, state, reason } = copy;
  const isOnItsWay = state === "queued" || state === "saved";
  const why = reason ? text("reason", fromDevice(reason)) : !hasReached(copy) && text("hint", state === "saved" ? words.waitsForThem : whereabouts(copy) || words.stateNotes[state]);
  const mark = () => (hasReached(copy)
    ? element("span", { className: "tick delivered" }, icon("delivered"), words.states.delivered)
    : element("span", { className: "tick unreached" }, icon(isOnItsWay ? "queued" : "abandoned"), isOnItsWay ? words.notReachedYet : words.notReached));
  return { key: [to, state, reason, copy.where, hasReached(copy)], make: () => box("row", avatar(to), box("lines", who(to, deskName ?? displayName, deskName), why), mark()) };
}
