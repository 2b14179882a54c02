// The bubble of a message that is not in the outbox.

import { download, unsentPath } from "./api.js";
import { locationCard, textBody } from "./content.js";
import { box, button, element, icon, text } from "./dom.js";
import { asLocation, fill, firstLine, moment } from "./format.js";
import { askWhom } from "./people.js";
import { go } from "./route.js";
import { attempt, closeWith, confirmSheet } from "./sheet.js";
import { useOwnList } from "./teams.js";
import { fromDevice, words } from "./words.js";

/** @import {Context} from "./actions.js" */
/** @import {Part} from "./dom.js" */
/** @import {Waiting, Written} from "./sender.js" */

/**
 * Counts the files that neither the device nor this tab has.
 * @param {Waiting} waiting
 */
const lostFiles = ({ kept, handover }) => (handover?.files.length ? 0 : (kept ?? handover)?.unkept ?? 0);

/**
 * Says why a message is not on its way, if it is not.
 * @param {Waiting} waiting
 */
function refusalOf(waiting) {
  const { kept, handover } = waiting;
  if (handover) return handover.failure;
  if (kept?.started) return undefined;
  if (lostFiles(waiting)) return words.filesLost;
  if (kept?.key_changed) return words.wouldGoToNewKey;
  return kept?.reason ? fromDevice(kept.reason) : words.unfinished;
}

/**
 * Says whether a post was refused because the device was restored. An unsent message keeps only the words of its refusal.
 * @param {Waiting} waiting
 */
const awaitsList = ({ kept }) => !!kept?.reason?.includes("the team's list may be old, since this device was restored");

/** @param {Waiting} waiting */
const isMisaddressed = ({ kept }) => kept?.reason === "no device is enrolled under that name";

/**
 * Gathers all of a message in this tab, so that it can be edited.
 * @param {Waiting} waiting
 * @returns {Promise<Written>}
 */
async function written({ to, id, kept, handover }) {
  if (!kept) return handover ?? { to, body: "", files: [] };
  const files = await Promise.all((kept.attachments ?? []).map(async ({ name, type, preview }, i) => ({
    file: new File([await download(`${unsentPath(to, id)}/attachments/${i}`)], name, { type }), preview,
  })));
  return { ...kept, to, location: kept.location && asLocation(kept.location), files: files.length ? files : handover?.files ?? [] };
}

/**
 * @param {Waiting} waiting
 * @param {Context} context
 * @returns {Part}
 */
export function unsentPart(waiting, { sender, takeBack }) {
  const { id, kept, handover } = waiting;
  const { body = "" } = kept ?? handover ?? {};
  const refusal = refusalOf(waiting);
  const stalled = !refusal && sender.stalled;
  const files = kept?.attachments ?? handover?.files.map(({ file }) => file) ?? [];
  const when = kept && moment(Date.parse(kept.written));
  // The message is a draft on the device before it is erased, so a crash loses neither.
  const edit = async () => {
    await takeBack(await written(waiting), lostFiles(waiting));
    await sender.discard(waiting);
  };
  const useList = () => useOwnList(waiting.to).then(() => sender.retry(waiting));
  const remove = () => closeWith(confirmSheet(words.delete, words.deleteUnsent, () => sender.discard(waiting), text("who", firstLine(body))), made);
  const readdress = () => askWhom(async (to) => {
    const { body, files, location, expires_in } = await written(waiting);
    await sender.add({ to, body, files, location, expires_in });
    await sender.discard(waiting);
    go(to);
  });
  const once = (/** @type {() => Promise<unknown>} */ work) => async () => {
    made.inert = true;
    await attempt(work);
    made.inert = false;
  };
  /** @type {HTMLElement} */
  let made;
  const make = () => (made = element("li", { className: "mine unsent" }, box("bubble",
    ...files.map(({ name }) => box("card", icon("file"), text("who", name))),
    kept?.location ? locationCard(kept.location) : handover?.location && box("card", icon("location"), text("who", handover.location)),
    body && textBody(body),
    refusal && box("stuck", box("reason refused", fill(words.notSent, { reason: refusal })),
      box("buttons",
        !lostFiles(waiting) && button(kept?.key_changed ? words.sendAnyway : words.tryAgain, once(async () => sender.retry(waiting))),
        awaitsList(waiting) && button(words.useThisList, () => confirmSheet(words.useThisList, words.useThisListNote, useList)),
        isMisaddressed(waiting) && button(words.readdress, readdress),
        button(words.edit, once(edit)), button(words.delete, remove))),
    refusal && when && box("meta", fill(words.writtenAt, { when })),
    stalled && box("stuck", box("reason refused", fill(words.unconfirmed, { reason: stalled })),
      body && box("buttons", button(words.copy, () => attempt(() => navigator.clipboard.writeText(body))))),
    !refusal && !stalled && box("meta", element("span", { className: "tick" }, icon("queued"), words.sending)))));
  return { key: [id, refusal, stalled, refusal && when, files.length], make };
}
