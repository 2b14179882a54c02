// What the user can do with a message.

import { Refusal, call, download, erase, mailOf, mailPath, post, textOf } from "./api.js";
import { element } from "./dom.js";
import { asLocation, coordinates, fill, moment } from "./format.js";
import { askWhom } from "./people.js";
import { openPost } from "./post.js";
import { go } from "./route.js";
import { attempt, choices, closeWith, confirmSheet, sheet } from "./sheet.js";
import { words } from "./words.js";

/** @import {Message} from "./api.js" */
/** @import {Sender, Written} from "./sender.js" */
/**
 * @typedef {{sender: Sender, canReply: () => boolean, reply: (message: Message) => void,
 *   takeBack: (written: Written, lostFiles: number) => Promise<void>}} Context
 */

/** @param {Message} message */
const pathOf = (message) => (message.post ? `v1/posts/${message.post.id}` : mailPath(message));

/** @param {Message} message */
export const canCancel = ({ post, outgoing }) => (post ? post.queued > 0 : outgoing?.state === "queued" && !outgoing.where);

/**
 * A part of a roll call would leave as a plain text, and a call for help would be taken back from its caller.
 * @param {Message} message
 */
export const canReaddress = ({ post, rollcall }) => !post && !rollcall;

/** @param {Message} message */
export const cancel = (message) => attempt(() => post(`${pathOf(message)}/cancel`));

/**
 * @param {Message} message
 * @param {Context} context
 */
export function openActions(message, context) {
  const { expires, size, location } = mailOf(message);
  const unsent = canReaddress(message) && (canCancel(message) || message.outgoing?.state === "cancelled");
  const { dialog } = sheet(words.message,
    expires && element("p", { className: "hint" }, fill(words.disappears, { when: moment(Date.parse(expires)) })),
    choices(
      context.canReply() && ["reply", words.reply, () => context.reply(message)],
      (size > 0 || !!location) && ["copy", words.copy, () => attempt(() => copy(message))],
      message.post && ["team", words.whoHasIt, () => openPost(message)],
      canCancel(message) && ["cancelled", words.cancel, () => cancel(message)],
      unsent && ["forward", words.readdress, () => readdress(message, context)],
      ["delete", words.delete, () => confirmSheet(words.delete, words.deleteMessage, () => remove(message))],
    ));
  closeWith(dialog, document.querySelector(`#messages [data-order="${message.order}"]`));
}

/** @param {Message} message */
async function copy(message) {
  const { body, location } = mailOf(message);
  const content = body ?? (await textOf(await download(`${mailPath(message)}/body`)));
  await navigator.clipboard.writeText([content, location && coordinates(location)].filter(Boolean).join("\n"));
}

/** @param {Message} message */
async function remove(message) {
  // What nobody has yet is taken back. A post that has left for anybody goes on to all. So does any part of a roll
  // call, since tidying up must not take back a call for help.
  const [tally] = message.post ? await call(pathOf(message)) : [];
  const hasLeft = (/** @type {unknown} */ error) => (error instanceof Refusal && error.code === "left" ? [] : Promise.reject(error));
  const isHeld = !message.rollcall && (tally ? tally.queued && !tally.saved && !tally.delivered : canCancel(message));
  const [cancelled] = isHeld ? await post(`${pathOf(message)}/cancel`).catch(hasLeft) : [];
  await erase(pathOf(message));
  if (cancelled?.cancelled && (cancelled.queued || cancelled.saved)) throw new Error(words.partlyCancelled);
}

/**
 * Takes a message back, and only then sends it to another name, so that it never reaches both.
 * @param {Message} message
 * @param {Context} context
 */
export function readdress(message, { sender }) {
  const path = mailPath(message);
  const { location, attachments = [], size } = mailOf(message);
  const move = async (/** @type {string} */ to) => {
    const files = await Promise.all(attachments.map(async ({ name, type, preview }, i) => ({
      file: new File([await download(`${path}/attachments/${i}`)], name, { type }), preview,
    })));
    const content = size > 0 ? await download(`${path}/body`) : new Blob();
    const body = await textOf(content);
    if (body === undefined) files.push({ file: new File([content], words.file, { type: content.type }), preview: undefined });
    if (canCancel(message)) await post(`${path}/cancel`);
    sender.add({ to, body: body ?? "", files, location: location && asLocation(location), expires_in: message.outgoing?.expires_in });
    go(to);
  };
  askWhom(move);
}
