// The screens that lead to an open device: joining, restoring a backup, and the passphrase at each start.

import { fact } from "./details.js";
import { button, element, fileInput } from "./dom.js";
import { showEnd } from "./endings.js";
import { askToErase } from "./erasing.js";
import { fill } from "./format.js";
import { untilKept } from "./installing.js";
import { dropInvitation, heldInvitation, holdInvitation, leadsElsewhere } from "./invitations.js";
import { hadDevice, untilVolumeIsDurable } from "./keeping.js";
import * as life from "./life.js";
import { LockedHelp } from "./lockhelp.js";
import { Mistake, explainStep, phrases } from "./phrases.js";
import { form, passphraseInput, say, show } from "./screen.js";
import { field } from "./sheet.js";
import { dropAhead, expectPassphrase, stretchAhead } from "./stretching.js";
import { words } from "./words.js";

/** Guessing a passphrase from a copy of the phone's files is slow, but nothing limits the tries. */
export const leastPassphrase = 10;

/** @type {PromiseWithResolvers<void>} */
const opened = Promise.withResolvers();

/** @type {PromiseWithResolvers<void>} */
const foundLocked = Promise.withResolvers();
let hasAsked = false;

/** Resolves once the device runs. */
export async function untilOpen() {
  const stage = await life.stage();
  if (stage === "locked") {
    foundLocked.resolve();
    if (!hasAsked) unlock();
  } else if (heldInvitation()) await life.readInvitation(heldInvitation()).then(join, (error) => welcome(explainStep(error).sentence));
  else if (stage === "empty" && hadDevice()) showEnd("evicted", "", button(phrases.haveInvitation, () => welcome(), "solid"), button(phrases.restore, restore));
  else welcome();
  await opened.promise;
  dropAhead();
  dropInvitation();
}

/** @param {string} [problem] with an invitation that came by a link */
function welcome(problem = "") {
  dropInvitation();
  const pasted = element("textarea", { id: "invitation", rows: 4, required: true, dir: "ltr", spellcheck: false, autocapitalize: "off" });
  const read = async () => {
    if (leadsElsewhere(pasted.value)) throw new Mistake(phrases.otherSite);
    await join(await life.readInvitation(pasted.value));
  };
  show("welcome", { title: phrases.welcome }, say(phrases.welcomeNote), element("p", { className: "problem", role: "alert" }, problem),
    form(phrases.next, read, field(phrases.pasteInvitation, pasted)), button(phrases.restore, restore));
}

/** @param {(doing: string) => void} report */
const untilDurable = (report) => untilVolumeIsDurable((seconds) => report(fill(phrases.settling, { n: seconds })));

/** @param {life.Invitation} invitation */
async function join({ name, network, invitation }) {
  holdInvitation(invitation);
  await untilKept(invitation);
  const [first, second] = ["passphrase", "again"].map(passphraseInput);
  const isRetry = (await life.stage()) === "unfinished";
  const startAgain = button(phrases.startAgain, () => askToErase(phrases.startAgainNote, invitation), "plain danger");
  startAgain.hidden = !isRetry;
  const work = async (/** @type {(doing: string) => void} */ report) => {
    if ([...first.value.trim()].length < leastPassphrase) throw new Mistake(fill(phrases.shortPassphrase, { n: leastPassphrase }));
    if (first.value !== second.value) throw new Mistake(phrases.passphrasesDiffer);
    await untilDurable(report);
    report(phrases.joining);
    await life.join(invitation, first.value).finally(() => (startAgain.hidden = false));
    opened.resolve();
  };
  show("joining", { title: fill(phrases.joinAs, { name }) }, say(isRetry ? phrases.samePassphrase : phrases.choosePassphrase),
    form(phrases.join, work, field(words.passphrase, first), field(phrases.passphraseAgain, second)),
    fact(phrases.fingerprint, network.replace(/.{4}(?!$)/g, "$& ")), button(phrases.otherInvitation, () => welcome()), startAgain);
}

async function restore() {
  await untilKept("");
  /** @type {File | undefined} */
  let backup;
  const chooser = fileInput({ id: "backup" }, ([chosen]) => (choose.textContent = (backup = chosen).name));
  const choose = button(phrases.chooseBackup, () => chooser.click());
  const passphrase = passphraseInput("passphrase");
  const work = async (/** @type {(doing: string) => void} */ report) => {
    if (!backup) throw new Mistake(phrases.needsBackup);
    await untilDurable(report);
    report(phrases.restoring);
    await life.restore(backup, passphrase.value);
    opened.resolve();
  };
  const isEmpty = (await life.stage()) === "empty";
  show("restoring", { title: phrases.restore }, say(phrases.restoreNote),
    form(phrases.restoreIt, work, choose, chooser, field(phrases.backupsPassphrase, passphrase)), button(words.back, () => location.replace("/")),
    !isEmpty && button(phrases.erase, () => askToErase(phrases.eraseNote), "plain danger"));
}

/** It may be shown before the device has said whether it is there. Another screen then takes its place. */
export function unlock() {
  hasAsked = true;
  const [passphrase, help] = [passphraseInput("passphrase"), new LockedHelp()];
  const work = async (/** @type {(doing: string) => void} */ report) => {
    report(phrases.opening);
    stretchAhead(passphrase.value);
    await foundLocked.promise;
    await life.open(passphrase.value).finally(() => (passphrase.value = ""));
    await help.callIfAsked();
    opened.resolve();
  };
  const cannotOpen = () => show("stuck", { title: phrases.cannotOpen }, say(phrases.cannotOpenNote), button(words.back, unlock, "solid"),
    button(phrases.restore, restore), button(phrases.erase, () => askToErase(phrases.eraseNote), "plain danger"));
  show("unlocking", { title: words.locked }, say(phrases.lockedNote), !!heldInvitation() && say(phrases.hasDevice),
    form(words.unlock, work, field(words.passphrase, passphrase)), help.view, button(phrases.cannotOpen, cannotOpen));
  help.showShut();
  passphrase.focus();
  expectPassphrase();
}
