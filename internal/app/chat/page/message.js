// A message's bubble.

import { cancel, canCancel, canReaddress, openActions, readdress } from "./actions.js";
import { mailOf, mailPath } from "./api.js";
import { nearbyNote, whereabouts } from "./camp.js";
import { attachmentPart, fetchedBody, locationCard, textBody } from "./content.js";
import { arrange, box, button, element, icon, iconButton, text } from "./dom.js";
import { clock, fill, inOwnWords, kindOf, moment, timeOf } from "./format.js";
import { tinted, who, whoIs } from "./names.js";
import { belonging } from "./origin.js";
import { openPost } from "./post.js";
import { go } from "./route.js";
import { status } from "./status.js";
import { fromDevice, words } from "./words.js";

/** @import {Context} from "./actions.js" */
/** @import {Message, State} from "./api.js" */
/** @import {Part} from "./dom.js" */

/**
 * A post is only as far as its slowest copy.
 * @param {Message} message
 * @returns {State | undefined}
 */
export function stateOf({ outgoing, post }) {
  if (!post) return outgoing?.state;
  return /** @type {const} */ (["queued", "saved", "abandoned", "delivered"]).find((state) => post[state] > 0) ?? "cancelled";
}

/**
 * Says how a message's state is drawn. A post gets a tick only once everyone has it.
 * @param {Message} message
 * @returns {State | undefined}
 */
export function lookOf(message) {
  const { post } = message;
  const state = stateOf(message);
  if (post && state === "saved") return "queued";
  return post && state === "delivered" && post.delivered < post.recipients ? "abandoned" : state;
}

/**
 * @param {Message} message
 * @param {boolean} continues whether the one above has the same author
 * @param {Context} context
 * @returns {Part}
 */
export function messagePart(message, continues, context) {
  const mail = mailOf(message);
  const { incoming, quote, rollcall } = message;
  const { location } = mail;
  const inTeam = incoming && !incoming.to && incoming.from !== message.conversation;
  const reason = reasonOf(message);
  return {
    key: [message.order],
    make: () => element("li", {}, box("bubble")),
    update: (item) => {
      item.dataset.order = String(message.order);
      item.classList.toggle("mine", !incoming || !!incoming.to);
      item.classList.toggle("continues", continues);
      item.classList.toggle("withdrawn", stateOf(message) === "cancelled");
      arrange(/** @type {HTMLElement} */ (item.firstElementChild), [
        inTeam && !continues && { key: ["author", message.display_name, message.desk_name], make: () => tinted(box("author", who(incoming.from, message.display_name, message.desk_name)), incoming.from) },
        rollcall && { key: ["rollcall", rollcall], make: () => belonging(rollcall) },
        mail.reply_to && { key: ["quote", quote], make: () => quotation(message) },
        ...(mail.attachments ?? []).map((attachment, i) => attachmentPart(attachment, `${mailPath(message)}/attachments/${i}`, !!incoming)),
        location && { key: ["location"], make: () => locationCard(location) },
        (mail.size > 0 || incoming?.unreadable) && !message.outgoing?.erased && { key: ["body"], make: () => body(message) },
        incoming?.to && { key: ["own"], make: () => box("hint", fill(words.sentFrom, { device: incoming.device ?? incoming.from })) },
        incoming?.late && { key: ["late"], make: () => box("remark", words.late) },
        incoming?.order_unknown && { key: ["order"], make: () => box("remark", words.placeUnknown) },
        incoming?.before_call && { key: ["older"], make: () => box("remark", words.beforeCall) },
        incoming?.may_repeat && { key: ["repeat"], make: () => box("remark", words.mayRepeat) },
        incoming?.nearby && { key: ["nearby"], make: () => box(incoming.card_confirmed ? "hint" : "remark", nearbyNote(incoming)) },
        incoming?.unlisted && { key: ["unlisted"], make: () => box("remark", words.unlisted) },
        reason && { key: ["reason", reason, canCancel(message)], make: () => stuck(message, reason, context) },
        { key: ["meta", moment(timeOf(message)), stateOf(message), message.post, mail.expires, message.outgoing?.expires_in, mail.attachments?.length], make: () => meta(message, context) },
      ]);
    },
  };
}

/** @param {Message} message */
function body(message) {
  const { incoming } = message;
  if (incoming?.unreadable) return box("body absent", words.unreadable[incoming.unreadable]);
  const content = mailOf(message).body;
  return content === undefined ? fetchedBody(`${mailPath(message)}/body`) : textBody(inOwnWords(message.rollcall, content));
}

/** @param {Message} message */
function quotation({ conversation, quote }) {
  if (!quote) return box("quote absent", words.quoteGone);
  const file = quote.file_name ? { name: quote.file_name, type: quote.file_type ?? "" } : undefined;
  return element("button", { className: "quote", onclick: () => go(conversation, quote.order) },
    quote.from === status.address ? text("who", words.you) : whoIs(quote.from), text("last", inOwnWords(quote.rollcall, quote.body) || kindOf(file, quote.has_location)), quote.rollcall && belonging(quote.rollcall));
}

/**
 * Says why a message waits. Each copy of a post has a reason of its own, under "Who has it".
 * @param {Message} message
 */
function reasonOf(message) {
  if (message.outgoing?.erased) return fromDevice(message.outgoing.reason ?? "");
  const given = !message.post && message.outgoing?.reason;
  const state = stateOf(message);
  const where = !message.post && message.outgoing && whereabouts(message.outgoing);
  if (where) return given ? `${where}: ${fromDevice(given)}` : where;
  if (given) return state === "delivered" ? fromDevice(given) : fill(words.waiting, { reason: fromDevice(given) });
  return state === "queued" && !status.connected.length ? fill(words.waiting, { reason: status.camp ? words.waitsInCamp : words.waitsForLink }) : "";
}

/**
 * @param {Message} message
 * @param {string} reason
 * @param {Context} context
 */
function stuck(message, reason, context) {
  return box("stuck", box("reason", reason), canCancel(message) && box("buttons",
    button(words.cancel, () => cancel(message)),
    canReaddress(message) && button(words.readdress, () => readdress(message, context))));
}

/**
 * @param {Message} message
 * @param {Context} context
 */
function meta(message, context) {
  const { post, outgoing } = message;
  const { expires } = mailOf(message);
  const [state, look] = [stateOf(message), lookOf(message)];
  const timer = expires ? fill(words.disappears, { when: moment(Date.parse(expires)) }) : outgoing?.expires_in && words.timer;
  const tally = post && state !== "cancelled" && fill(words.deliveredTo, { n: post.delivered, all: post.recipients });
  return box("meta",
    timer && element("span", { className: "timer", title: timer, role: "img", ariaLabel: timer }, icon("timer")),
    element("time", { title: moment(timeOf(message)) }, clock(timeOf(message))),
    state && look && element(post ? "button" : "span", { className: `tick ${look}`, title: tally || (outgoing && whereabouts(outgoing)) || words.stateNotes[state], onclick: () => post && openPost(message) },
      icon(look), tally || words.states[state]),
    iconButton("more", words.actions, () => openActions(message, context)));
}
