// Making and changing teams, and seeing who has a post.

import { address, call, teamPath } from "./api.js";
import { arrange, avatar, box, button, element, fileInput, icon, iconButton, text } from "./dom.js";
import { fill } from "./format.js";
import { paced } from "./pace.js";
import { asName, findExactly, picker } from "./people.js";
import { go } from "./route.js";
import { field, formSheet, sheet } from "./sheet.js";
import { status } from "./status.js";
import { fromDevice, words } from "./words.js";

/** @import {Member, Message, Outgoing, Team} from "./api.js" */
/** @import {Person} from "./people.js" */

/** @param {Team} [team] with its members, or none for a new one */
export function editTeam(team) {
  const name = element("input", { id: "team-name", required: true, value: team?.name ?? "", readOnly: !!team, autocapitalize: "none", autocomplete: "off" });
  const members = new Map(team?.members?.map((member) => [member.name, { ...member }]));
  const list = box("members");
  /** @type {() => void} */
  const draw = () => arrange(list, [...members.values()].map((member) => ({
    key: [member.name],
    make: () => memberEditor(member, () => members.delete(member.name) && draw()),
  })));
  const put = async (/** @type {BodyInit} */ body, /** @type {string} */ format) => {
    if (!name.reportValidity()) throw new Error(name.validationMessage);
    /** @type {Team[]} */
    const others = team ? [] : await call("v1/teams");
    const isTaken = others.some((other) => other.id === `${asName(name.value)}@${status.name}` && other.state === "accepted");
    if (isTaken) throw new Error(words.teamExists);
    const [saved] = await call(address(teamPath(team?.id ?? name.value.trim()), { format, version: team?.version }), { method: "PUT", body });
    if (!team) go(saved.id);
  };
  const staffList = fileInput({ id: "staff-list" }, ([file]) => attempt(() => put(file, "csv")));
  const addPerson = (/** @type {Person} */ person) => {
    if (!members.has(person.id)) members.set(person.id, { name: person.id, display_name: person.name });
    draw();
  };
  const add = picker(words.addMember, addPerson);
  const save = async () => {
    const typed = add.querySelector("input")?.value.trim();
    const person = typed ? await findExactly(typed, false) : undefined;
    if (typed && !person) throw new Error(fill(words.pickOrClear, { name: typed }));
    if (person) addPerson(person);
    if (!members.size) throw new Error(words.needsMember);
    await put(JSON.stringify({ members: [...members.values()] }), "json");
  };
  const { attempt } = formSheet(team ? words.editTeam : words.newTeam, words.save, save,
    field(words.teamName, name), add, list, button(words.fromStaffList, () => staffList.click()), staffList);
  draw();
}

/**
 * @param {Member} member
 * @param {() => unknown} remove
 */
function memberEditor(member, remove) {
  const label = fill(words.displayName, { name: member.name });
  const input = element("input", { value: member.display_name, dir: "auto", ariaLabel: label, title: label });
  input.oninput = () => (member.display_name = input.value);
  return box("row member", text("last", member.name), input, iconButton("close", words.remove, remove));
}

/** @type {(() => unknown) | undefined} */
let refreshOpenPost;

/** Brings "Who has it" up to date, if that is open. */
export const refreshPost = () => refreshOpenPost?.();

/**
 * Shows who has a post. Those who lack it come first.
 * @param {Message} message
 */
export function openPost({ conversation, post }) {
  const list = box("recipients");
  const { dialog } = sheet(words.whoHasIt, list);
  /** @type {Promise<Team[]>} */
  const team = call(teamPath(conversation)).catch(() => []); // a team that was left has no names
  const states = Object.keys(words.states);
  refreshOpenPost = paced(async () => {
    if (!dialog.open) return;
    const names = new Map((await team)[0]?.members?.map((member) => [member.name, member.display_name]));
    /** @type {Outgoing[]} */
    const copies = await call(address("v1/outbox", { post: post?.id }));
    copies.sort((a, b) => states.indexOf(a.state) - states.indexOf(b.state));
    arrange(list, copies.map(({ to, state, reason }) => ({
      key: [to, state, reason],
      make: () => box("row", avatar(to, names.get(to) ?? to),
        box("lines", text("who", names.get(to) ?? to), reason ? text("reason", fromDevice(reason)) : text("last", to)),
        element("span", { className: `tick ${state}`, title: words.stateNotes[state] }, icon(state), words.states[state])),
    })));
  });
  refreshOpenPost();
}
