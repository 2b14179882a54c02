// Making and changing teams, and seeing who has a post.

import { address, call, teamPath } from "./api.js";
import { arrange, box, button, element, fileInput, iconButton } from "./dom.js";
import { fill } from "./format.js";
import { asName, findExactly, picker } from "./people.js";
import { go } from "./route.js";
import { field, formSheet } from "./sheet.js";
import { status } from "./status.js";
import { words } from "./words.js";

/** @import {Member, Team} from "./api.js" */
/** @import {Person} from "./people.js" */

/** @param {Team} [team] with its members, or none for a new one */
export function editTeam(team) {
  const name = element("input", { id: "team-name", required: true, value: team?.name ?? "", readOnly: !!team, autocapitalize: "none", autocomplete: "off" });
  const members = new Map(team?.members?.map((member) => [member.name, { ...member }]));
  const managers = new Set(team?.managers ?? [status.name]);
  const posters = element("select", { id: "team-posters" }, element("option", {}, words.allMembers), element("option", { selected: !!team?.announcements }, words.onlyManagers));
  const list = box("members");
  /** @type {() => void} */
  const draw = () => arrange(list, [...members.values()].map((member) => ({
    key: [member.name],
    make: () => memberEditor(member, managers, () => members.delete(member.name) && draw()),
  })));
  const put = async (/** @type {BodyInit} */ body, /** @type {string} */ format) => {
    if (!name.reportValidity()) throw new Error(name.validationMessage);
    /** @type {Team[]} */
    const others = team ? [] : await call("v1/teams");
    const isTaken = others.some((other) => other.name === asName(name.value) && other.managers.includes(status.name) && other.state === "accepted");
    if (isTaken) throw new Error(words.teamExists);
    const [saved] = await call(address(teamPath(team?.id ?? name.value.trim()), { format, version: team?.version }), { method: "PUT", body });
    const announcements = posters.selectedIndex === 1;
    if (format === "csv" && saved.announcements !== announcements) await call(teamPath(saved.id), { method: "PATCH", body: JSON.stringify({ announcements }) });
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
    const person = typed ? await findExactly(typed) : undefined;
    if (typed && !person) throw new Error(fill(words.pickOrClear, { name: typed }));
    if (person) addPerson(person);
    if (!members.size) throw new Error(words.needsMember);
    const listed = team?.managers.filter((manager) => team.members?.some((member) => member.name === manager)) ?? [];
    await put(JSON.stringify({
      members: [...members.values()],
      appoint: [...managers].filter((manager) => members.has(manager)),
      demote: listed.filter((manager) => members.has(manager) && !managers.has(manager)),
      remove: listed.filter((manager) => !members.has(manager)), // a list that lacks a manager does not remove her
      announcements: posters.selectedIndex === 1,
    }), "json");
  };
  const { attempt } = formSheet(team ? words.editTeam : words.newTeam, words.save, save,
    field(words.teamName, name), field(words.whoPosts, posters), add, list, button(words.fromStaffList, () => staffList.click()), staffList);
  draw();
}

/**
 * @param {Member} member
 * @param {Set<string>} managers
 * @param {() => unknown} remove
 */
function memberEditor(member, managers, remove) {
  const label = fill(words.displayName, { name: member.name });
  const input = element("input", { value: member.display_name, dir: "auto", ariaLabel: label, title: label });
  input.oninput = () => (member.display_name = input.value);
  const role = element("select", { ariaLabel: fill(words.roleOf, { name: member.name }) },
    element("option", {}, words.member), element("option", { selected: managers.has(member.name) }, words.manager));
  role.style.cssText = "flex: none; width: auto; align-self: end";
  role.onchange = () => (role.selectedIndex ? managers.add(member.name) : managers.delete(member.name));
  return box("row member", field(member.name, input), role, iconButton("close", words.remove, remove));
}
