// Finds contacts and teams by what the user types.

import { address, call } from "./api.js";
import { offerDirectory } from "./directory.js";
import { box, element, setChildren, text } from "./dom.js";
import { fill, headcount } from "./format.js";
import { avatar, who } from "./names.js";
import { sheet } from "./sheet.js";
import { explain, words } from "./words.js";

/** @import {Contact, Team} from "./api.js" */
/** @typedef {{id: string, name: string, deskName?: string, note?: string, isNew?: boolean}} Person */

const shown = 20;

/** @param {string} typed */
export const asName = (typed) => typed.normalize("NFKC").replace(/\p{Cf}/gu, "").trim().toLowerCase();

/**
 * The last is the typed name itself, if a device could have it and no contact does.
 * @param {string} typed
 * @param {AbortSignal | undefined} signal
 * @param {boolean} withTeams
 * @returns {Promise<Person[]>}
 */
export async function findPeople(typed, signal, withTeams) {
  const name = asName(typed);
  /** @type {[Contact[], Team[]]} */
  const [contacts, teams] = await Promise.all([
    call(address("v1/contacts", { match: typed.trim() }), { signal }, shown),
    withTeams ? call("v1/teams", { signal }) : [],
  ]);
  const found = [
    ...teams.filter((team) => team.id.includes(name)).map((team) => ({ id: team.id, name: team.name, note: headcount(team) })),
    ...contacts.map((c) => ({ id: c.name, name: c.display_name, deskName: c.desk_name, note: c.teams.join(" · ") })),
  ];
  const isNew = /^[a-z0-9][a-z0-9._-]{0,63}$/.test(name) && !found.some(({ id }) => id === name);
  return isNew ? [...found, { id: name, name, note: fill(words.useName, { name }), isNew }] : found;
}

/**
 * Finds whom Enter chooses: the one whose device has just that name. Anyone could have given a display name.
 * It is nobody if the name is new and others match, since it may be only the start of theirs.
 * @param {string} typed
 * @param {boolean} [withTeams]
 */
export async function findExactly(typed, withTeams = false) {
  const found = typed.trim() ? await findPeople(typed, undefined, withTeams) : [];
  return found.find(({ id, isNew }) => id === asName(typed) && (!isNew || found.length === 1));
}

/**
 * @param {Person} person
 * @param {() => unknown} onclick
 */
export function personRow({ id, name, deskName, note }, onclick) {
  return element("button", { type: "button", className: "row person", onclick }, avatar(id), box("lines", who(id, name, deskName), note && text("last", note)));
}

/**
 * Makes a field that offers contacts as the user types.
 * @param {string} label
 * @param {(person: Person) => unknown} pick
 */
export function picker(label, pick) {
  const input = element("input", { type: "search", className: "picker", placeholder: label, ariaLabel: label, dir: "auto", autocapitalize: "none" });
  const results = box("results");
  let search = new AbortController();
  const choose = (/** @type {Person} */ person) => {
    search.abort();
    input.value = "";
    results.replaceChildren();
    pick(person);
  };
  input.oninput = async () => {
    search.abort();
    const { signal } = (search = new AbortController());
    try {
      const found = input.value.trim() ? await findPeople(input.value, signal, false) : [];
      const row = (/** @type {Person} */ person) => personRow(person, () => choose(person));
      if (!signal.aborted) setChildren(results, ...found.map(row), offerDirectory(input.value, row));
    } catch (error) {
      if (!signal.aborted) setChildren(results, explain(error));
    }
  };
  input.onkeydown = async (event) => {
    if (event.key !== "Enter" || event.isComposing) return;
    event.preventDefault(); // it would submit the form around the field
    const exact = await findExactly(input.value).catch(() => undefined); // the results show the error
    if (exact) choose(exact);
  };
  return box("", input, results);
}

/**
 * Asks whom a message should go to instead.
 * @param {(to: string) => Promise<unknown>} move
 */
export function askWhom(move) {
  const { attempt, dialog } = sheet(words.readdress, picker(words.search, ({ id }) => attempt(() => move(id))));
  dialog.querySelector("input")?.focus();
}
