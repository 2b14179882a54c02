// What there is to know and to do about a conversation as a whole.

import { address, call, conversationPath, erase, post, teamPath } from "./api.js";
import { textBody } from "./content.js";
import { deviceList } from "./devices.js";
import { box, button, element, text } from "./dom.js";
import { fill, headcount } from "./format.js";
import { nameOf } from "./names.js";
import { personRow } from "./people.js";
import { whyReceiving, whySending } from "./protection.js";
import { go } from "./route.js";
import { attempt, choices, confirmSheet, field, formSheet, sheet } from "./sheet.js";
import { status } from "./status.js";
import { doubtNotice, editTeam } from "./teams.js";
import { words } from "./words.js";

/** @import {Contact, Conversation, Team} from "./api.js" */
/** @import {Choice} from "./sheet.js" */

/**
 * @param {string} id
 * @param {"accept" | "block"} verb
 */
const choose = (id, verb) => attempt(() => post(`${conversationPath(id)}/${verb}`));

/** @param {Conversation} conversation */
export const canWrite = ({ team }) => !team || (isIn(team) && (!team.announcements || team.managers.includes(status.address)));

/** @param {Team} team */
const isIn = ({ state }) => state === "accepted" || state === "invited";

/**
 * Makes the notice that stands above the message field, if one is due.
 * @param {Conversation} conversation
 * @param {() => void} eraseDraft
 */
export function notice(conversation, eraseDraft) {
  const { id, team, draft } = conversation;
  const name = nameOf(id, conversation.display_name, conversation.desk_name);
  const person = team ? (team.added_by ?? team.manager) : id; // who is behind it
  if (conversation.blocked) return box("notice", fill(words.blockedNote, { name: team ? person : name }), button(words.unblock, () => choose(person, "accept")));
  const [accept, block] = [() => attempt(() => post(`${teamPath(id)}/accept`)), button(words.block, () => choose(person, "block"))];
  if (team?.state === "invited") {
    return box("notice", fill(words.invited, { name: person }), conversation.request && ` ${fill(words.noAuthority, { name: person })}`,
      box("buttons", button(words.accept, accept), button(words.leave, () => leave(id)), conversation.request && block));
  }
  if (conversation.request && !team) return box("notice", fill(words.requestNote, { name }), box("buttons", button(words.accept, () => choose(id, "accept")), block));
  if (conversation.key_changed) return box("notice", fill(words.keyChanged, { name }), button(words.checkKey, () => checkKey(conversation)));
  if (team?.doubts) return doubtNotice(team, team.doubts[0]);
  if (canWrite(conversation)) return box("");
  const askToErase = () => confirmSheet(words.deleteDraft, words.deleteUnsent, async () => eraseDraft());
  return box("notice", team && isIn(team) ? words.onlyManagersPost : words.notMember, team?.state === "left" && button(words.joinAgain, accept), draft && box("left-draft", text("drafted", fill(words.said, { name: words.draft })), textBody(draft.body), button(words.deleteDraft, askToErase)));
}

/**
 * The key is typed and not shown, so that confirming it takes asking for it.
 * @param {Conversation} conversation
 */
function checkKey({ id, display_name, desk_name }) {
  const key = element("input", { id: "key", required: true, dir: "ltr", autocapitalize: "none", spellcheck: false });
  formSheet(words.checkKey, words.confirm, () => post(address(`v1/contacts/${encodeURIComponent(id)}/confirm`, { key: key.value.trim() })),
    element("p", {}, fill(words.checkKeyNote, { name: nameOf(id, display_name, desk_name) })), field(words.key, key));
}

/** @param {string} id of one that may have only what this tab holds */
const eraseConversation = (id) => erase(conversationPath(id)).catch((error) => error.code === "no_message" || Promise.reject(error));

/** @param {string} id */
const leave = (id) => confirmSheet(words.leave, words.leaveNote, () => post(`${teamPath(id)}/leave`));

/**
 * @param {Conversation} conversation
 * @param {() => void} deleted
 * @param {Choice[]} more
 */
export async function openDetails(conversation, deleted, ...more) {
  const { id } = conversation;
  /** @type {Team[]} */
  const [team] = conversation.team && isIn(conversation.team) ? await call(teamPath(id)) : [];
  /** @type {Contact[]} */
  const known = team ? await call("v1/contacts") : [];
  const deskNames = new Map(known.map(({ name, desk_name }) => [name, desk_name]));
  const managing = !!team?.managers.includes(status.name);
  const about = box("", conversation.desk_name && fact(words.deskName, conversation.desk_name));
  sheet(nameOf(id, conversation.display_name, conversation.desk_name), about,
    fact(words.yourMessages, whySending(conversation)), fact(words.theirMessages, whyReceiving(conversation)), element("p", {}, words.protectionNote),
    choices(
      ...more,
      managing && ["team", words.editTeam, () => editTeam(team)],
      managing && ["close", words.disband, () => confirmSheet(words.disband, words.disbandNote, () => erase(teamPath(id)))],
      team && !managing && ["close", words.leave, () => leave(id)],
      !conversation.team && !conversation.blocked && id !== status.address && !status.duty?.includes(id) && ["cancelled", words.block, () => choose(id, "block")],
      ["delete", words.deleteConversation, () => confirmSheet(words.delete, words.deleteConversationNote, () => eraseConversation(id).then(deleted).then(() => go("")))],
    ),
    team && box("members",
      element("h3", {}, `${headcount(team)} · ${fill(words.managedBy, { name: team.managers.join(", ") })}`),
      ...(team.members ?? []).map(({ name, display_name }) => personRow({ id: name, name: display_name, deskName: deskNames.get(name) }, () => go(name)))));
  if (conversation.team || conversation.key_changed) return;
  /** @type {Contact[]} */
  const contacts = await call(address("v1/contacts", { match: id }));
  const { key, devices } = contacts.find(({ name }) => name === id) ?? {};
  if (devices) about.append(deviceList(devices));
  else if (key) about.append(fact(words.key, key));
}

/**
 * @param {string} label
 * @param {string} value
 */
export const fact = (label, value) => box("fact", element("span", {}, label), text("", value));
