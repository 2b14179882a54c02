// Making and changing teams, and seeing who has a post.

import { address, call, post, teamPath } from "./api.js";
import { arrange, box, button, element, fileInput, iconButton } from "./dom.js";
import { fill } from "./format.js";
import { asName, findExactly, picker } from "./people.js";
import { go } from "./route.js";
import { field, formSheet, sheet, toast } from "./sheet.js";
import { status } from "./status.js";
import { words } from "./words.js";

/** @import {Doubt, Member, Team} from "./api.js" */
/** @import {Person} from "./people.js" */

/** @param {Team} [team] with its members, or none for a new one */
export function editTeam(team) {
  const name = element("input", { id: "team-name", required: true, value: team?.name ?? "", readOnly: !!team, autocapitalize: "none" });
  const unlisted = team?.unlisted_manager ? [{ name: team.manager, display_name: "" }] : [];
  const present = [...(team?.members ?? []), ...unlisted];
  const members = new Map(present.map((member) => [member.name, { ...member }]));
  const managers = new Set(team?.managers ?? [status.name]);
  const posters = element("select", { id: "team-posters" }, element("option", {}, words.allMembers), element("option", { selected: !!team?.announcements }, words.onlyManagers));
  const list = box("members");
  const dropped = element("p", { id: "dropped", role: "status" });
  const mistyped = element("p", { id: "mistyped", className: "reason", role: "status" });
  /** @type {Set<string>} the added names that no device has */
  const unknown = new Set();
  /** @type {() => void} */
  const draw = () => {
    const strangers = [...unknown].filter((each) => members.has(each));
    mistyped.textContent = strangers.length ? fill(words.noSuchDevice, { name: strangers.join(", ") }) : "";
    arrange(list, [...members.values()].map((member) => ({
      key: [member.name, fromFiles],
      make: () => memberEditor(member, managers, () => members.delete(member.name) && draw()),
    })));
    const gone = present.filter((member) => !members.has(member.name)).map((member) => member.name);
    dropped.textContent = gone.length ? fill(words.willRemove, { name: gone.join(", ") }) : "";
  };
  const put = async (/** @type {string} */ body) => {
    /** @type {Team[]} */
    const others = team ? [] : await call("v1/teams");
    const typed = asName(name.value);
    const isTaken = others.some((other) => other.managers.includes(status.name) && (other.id === typed || (other.name === typed && (other.state === "accepted" || other.manager === status.name))));
    if (isTaken) throw new Error(words.teamExists);
    const [saved] = await call(address(teamPath(team?.id ?? name.value.trim()), { version: team?.version }), { method: "PUT", body });
    if (!team) go(saved.id);
  };
  // A staff list only fills in the form. The managers stay.
  let fromFiles = 0;
  /** @type {Promise<void> | undefined} */
  let reading;
  const fillFrom = async (/** @type {File} */ file) => {
    if (!name.reportValidity()) throw new Error(name.validationMessage);
    /** @type {Member[]} */
    const listed = await call(address(`${teamPath(team?.id ?? name.value.trim())}/preview`, { format: "csv" }), { method: "POST", body: file });
    for (const shown of members.keys()) if (!managers.has(shown)) members.delete(shown);
    for (const member of listed) members.set(member.name, member);
    fromFiles++;
    draw();
  };
  const staffList = fileInput({ id: "staff-list" }, ([file]) => {
    reading = fillFrom(file).finally(() => (reading = undefined));
    reading.catch((error) => attempt(() => Promise.reject(error)));
  });
  const addPerson = (/** @type {Person} */ person) => {
    if (!members.has(person.id)) members.set(person.id, { name: person.id, display_name: person.name });
    draw();
    if (person.isNew) post(`v1/contacts/${person.id}/lookup`).catch((error) => error.code === "unknown_name" && warnOf(person.id));
  };
  const warnOf = (/** @type {string} */ stranger) => {
    unknown.add(stranger);
    draw();
    if (!mistyped.isConnected && mistyped.textContent) toast(mistyped.textContent);
  };
  const add = picker(words.addMember, addPerson);
  const save = async () => {
    if (reading) return reading.then(() => Promise.reject(new Error(words.listJustRead))); // she has yet to see whom it removes
    const typed = add.querySelector("input")?.value.trim();
    const person = typed ? await findExactly(typed) : undefined;
    if (typed && !person) throw new Error(fill(words.pickOrClear, { name: typed }));
    if (person) addPerson(person);
    if (!members.size) throw new Error(words.needsMember);
    const staysUnlisted = (/** @type {Member} */ member) => member.name === unlisted[0]?.name && managers.has(member.name) && !member.display_name;
    await put(JSON.stringify({
      members: [...members.values()].filter((member) => members.size === 1 || !staysUnlisted(member)),
      appoint: [...managers].filter((manager) => members.has(manager) && !team?.managers.includes(manager)),
      demote: team?.managers.filter((manager) => members.has(manager) && !managers.has(manager)),
      remove: team?.managers.filter((manager) => !members.has(manager)), // a list that lacks a manager does not remove her
      announcements: posters.selectedIndex === 1,
    }));
  };
  const { attempt } = formSheet(team ? words.editTeam : words.newTeam, words.save, save,
    field(words.teamName, name), field(words.whoPosts, posters), add, list, button(words.fromStaffList, () => staffList.click()), staffList, mistyped, dropped);
  draw();
}

/**
 * Goes by this device's list of a team, though no member has confirmed it since a restore.
 * @param {string} id
 */
export async function useOwnList(id) {
  const [team] = await call(teamPath(id));
  if (team.doubts) throw new Error(words.settleFirst); // to accept would confirm some of those unseen
  await post(`${teamPath(id)}/accept`);
}

/**
 * Tells of a change that waits for the user's word.
 * @param {Team} team
 * @param {Doubt} doubt
 */
export function doubtNotice(team, doubt) {
  const line = (/** @type {string} */ phrase, /** @type {string[] | undefined} */ names) => names && element("p", {}, fill(phrase, { name: names.join(", ") }));
  const review = () => {
    const settle = (/** @type {string} */ verb) => () => attempt(() => post(address(`${teamPath(team.id)}/${verb}`, { doubt: doubt.id })));
    const { attempt } = sheet(words.review, line(words.doubtNote, [doubt.from]),
      line(words.doubtRemove, doubt.remove), line(words.doubtDemote, doubt.demote), line(words.doubtAdd, doubt.add), line(words.doubtAppoint, doubt.appoint),
      doubt.announcements !== undefined && element("p", {}, `${words.whoPosts}: ${doubt.announcements ? words.onlyManagers : words.allMembers}`),
      box("buttons", button(words.declineChange, settle("decline")), button(words.takeChange, settle("confirm"), "solid danger")));
  };
  return box("notice", words.doubt, button(words.review, review));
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
