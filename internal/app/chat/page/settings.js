// The device's own particulars, its roster and its passphrase.

import { post } from "./api.js";
import { membersNear, openCamp } from "./camp.js";
import { openCourier } from "./courier.js";
import { fact } from "./details.js";
import { deviceList } from "./devices.js";
import { box, button, element, fileInput } from "./dom.js";
import { fill, moment } from "./format.js";
import { host } from "./host.js";
import { openLending } from "./lending.js";
import { offerNotifications, permission } from "./notify.js";
import { attempt, confirmSheet, field, formSheet, sheet, toast } from "./sheet.js";
import { status } from "./status.js";
import { languages, setLanguage, words } from "./words.js";

/** @param {() => unknown} changed is told when the passphrase is */
export function openSettings(changed) {
  const language = element("select", { id: "language", onchange: () => setLanguage(language.value) },
    ...Object.entries(languages).map(([value, each]) => element("option", { value, selected: each === words }, each.language)));
  const { protection } = status;
  sheet(status.name,
    field(words.chooseLanguage, language), // first, for someone who cannot read the rest
    fact(words.key, status.key),
    status.devices && deviceList(status.devices),
    fact(words.network, status.network),
    fact(words.roster, fill(words.rosterState, { version: status.version, when: moment(Date.parse(status.expires)) })),
    box("buttons",
      button(words.importRoster, importRoster),
      host.point(element("a", { className: "plain", download: "newest.roster" }, words.exportRoster), "v1/roster")),
    fact(words.bridges, status.bridges ? fill(status.bridges_only ? words.bridgesOnly : words.bridgesHeld, { count: status.bridges }) : words.noBridges),
    box("buttons", button(words.addBridges, addBridges), !!status.bridges_only && button(words.allowDirect, allowDirect)),
    ...(host.isApp ? [] : campRows()),
    fact(words.lock, words.protection[protection]),
    protection !== "key" && box("buttons", button(protection === "none" ? words.setPassphrase : words.changePassphrase, () => setPassphrase(changed))),
    ...host.settings(),
    offerNotifications() || element("p", { className: "hint" }, permission() === "granted" ? words.notifying : words.notifyBlocked));
}

const campRows = () => [
  fact(words.camp, membersNear() ?? words.noCamp),
  box("buttons",
    button(status.camp ? words.showCampCode : words.joinOrStartCamp, () => attempt(openCamp)),
    status.camp && button(words.lend, () => attempt(openLending)),
    status.camp && button(words.carry, () => attempt(openCourier))),
];

export function addBridges() {
  const pasted = element("textarea", { id: "bridge-link", rows: 4, required: true, dir: "ltr", spellcheck: false });
  const take = async () => {
    await post("v1/bridges", pasted.value);
    toast(words.bridgesAdded);
  };
  formSheet(words.addBridges, words.addBridges, take, field(words.pasteBridgeLink, pasted));
}

export function allowDirect() {
  const [question, path] = status.bridges_cautious ? [words.allowDirectQuestion, "v1/bridges/direct"] : [words.endBridgesOnlyQuestion, "v1/bridges/direct/anyway"];
  confirmSheet(words.allowDirect, question, () => post(path));
}

export function importRoster() {
  const take = async (/** @type {BodyInit} */ roster) => {
    const [{ version }] = await post("v1/roster", roster);
    toast(fill(words.imported, { version }));
  };
  const file = fileInput({ id: "roster-file" }, ([chosen]) => form.attempt(() => take(chosen)));
  const pasted = element("textarea", { id: "roster-text", rows: 4, required: true, dir: "ltr", spellcheck: false });
  const form = formSheet(words.importRoster, words.importRoster, () => take(pasted.value),
    button(words.chooseFile, () => file.click()), file, field(words.pasteRoster, pasted));
}

/** @param {() => unknown} changed */
function setPassphrase(changed) {
  const [present, next, again] = ["present", "next", "again"].map((id) => element("input", { id, type: "password", required: true }));
  next.minLength = host.leastPassphrase;
  const save = async () => {
    if (next.value !== again.value) throw new Error(words.passphrasesDiffer);
    await post("v1/passphrase", JSON.stringify({ passphrase: present.value, new_passphrase: next.value }));
    await changed();
    toast(words.passphraseSet);
  };
  formSheet(words.passphrase, words.save, save,
    status.protection === "passphrase" && field(words.presentPassphrase, present),
    field(words.newPassphrase, next), field(words.repeatPassphrase, again), element("p", { className: "hint" }, words.passphraseNote));
}
