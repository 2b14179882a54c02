// The device's camp: joining it, showing its code, and the words for mail that has gone without the internet.

import { call, download, erase, post } from "./api.js";
import { box, button, element } from "./dom.js";
import { clock, fill, moment } from "./format.js";
import { confirmSheet, field, formSheet, sheet, toast } from "./sheet.js";
import { readStatus, status } from "./status.js";
import { words } from "./words.js";

/** @import {Incoming, Outgoing} from "./api.js" */

export async function openCamp() {
  await readStatus();
  const note = element("p", { className: "hint" }, words.campNote);
  if (!status.camp) {
    const { attempt } = sheet(words.camp, note, box("buttons", button(words.joinCamp, join), button(words.newCamp, () => attempt(start))));
    return;
  }
  const [[{ camp_code: code }], picture] = await Promise.all([call("v1/camp"), download("v1/camp/qr")]);
  /** @type {HTMLElement} */
  const copy = button(words.copy, () => navigator.clipboard.writeText(code).then(() => words.copied, () => words.notCopied).then((said) => (copy.textContent = said)));
  const src = URL.createObjectURL(picture);
  sheet(words.camp, note,
    element("img", { id: "camp-qr", alt: words.campQR, src, onload: () => URL.revokeObjectURL(src) }),
    element("p", { id: "camp-code", dir: "ltr" }, code),
    element("p", { className: "hint" }, words.campCodeNote),
    box("buttons",
      copy,
      button(words.joinAnother, join),
      button(words.newCode, () => confirmSheet(words.newCode, words.newCodeNote, start)),
      button(words.leaveCamp, () => confirmSheet(words.leaveCamp, words.leaveCampNote, () => erase("v1/camp")))));
}

async function start() {
  await post("v1/camp/new");
  await openCamp();
}

function join() {
  const pasted = element("input", { id: "camp-line", required: true, dir: "ltr", spellcheck: false });
  formSheet(words.joinCamp, words.joinCamp, () => post("v1/camp/join", pasted.value).then(() => toast(words.joinedCamp)), field(words.pasteCode, pasted));
}

/** Says how many members are near, or nothing outside a camp. */
export const membersNear = () => status.camp && fill(words.membersNear, { n: status.camp.members });

/**
 * Says where a queued message has gone, if anywhere.
 * @param {Outgoing} outgoing
 */
export function whereabouts({ where }) {
  if (!where) return "";
  const since = Date.parse(where.since);
  const today = new Date(since).toDateString() === new Date().toDateString();
  return fill(words.places[where.place], { when: today ? clock(since) : moment(since) });
}

/**
 * A member's phone may have been revoked since relays last confirmed it.
 * @param {Incoming} incoming
 */
export const nearbyNote = ({ card_confirmed }) => (card_confirmed ? fill(words.nearbyConfirmed, { when: moment(Date.parse(card_confirmed)) }) : words.nearbyUnconfirmed);
