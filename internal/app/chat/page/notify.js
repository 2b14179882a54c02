// Tells the user of new mail.

import { call, conversationPath } from "./api.js";
import { box, button, element, text } from "./dom.js";
import { count } from "./format.js";
import { host } from "./host.js";
import { avatar, nameOf, who } from "./names.js";
import { paced, sleep } from "./pace.js";
import { go, linkTo, route } from "./route.js";
import { toast } from "./sheet.js";
import { words } from "./words.js";

/** @import {Conversation, Incoming} from "./api.js" */

/** Time for a tab that shows the conversation to mark it as read. */
const graceMs = 500;
/** A flood names only its newest few conversations. */
const mostAtOnce = 3;
const mostCalls = 10;

/** @type {Set<string>} */
const arrived = new Set();
/** @type {Map<string, Incoming>} the latest urgent messages, by the tag of its notification */
const urgent = new Map();
let leading = false;
/** How many urgent messages have come since the device was last asked what waits. */
let urgentSince = 0;
let watch = urgencyWatch();

/** Some phones' browsers have no notifications. */
export const permission = () => window.Notification?.permission ?? "denied";

/** Makes a button that asks for the browser's permission, unless the user has answered that. */
export function offerNotifications() {
  const ask = async () => {
    if ((await Notification.requestPermission()) === "default") return;
    for (const offer of document.querySelectorAll(".notifications")) offer.remove();
  };
  return permission() === "default" && box("buttons notifications", button(words.notify, ask));
}

/**
 * Has the system alert the user. One that takes the place of another under its tag would otherwise be silent.
 * The system keeps notifications where no deletion reaches, so they never hold a message's text.
 * @param {string} title
 * @param {{body: string, tag: string, requireInteraction?: boolean}} options
 * @param {string} [id] of the conversation that it opens
 */
function alertUser(title, options, id) {
  if (permission() !== "granted") return;
  host.notify(title, /** @type {NotificationOptions} */ ({ ...options, renotify: true }), () => {
    focus();
    if (id) go(id);
  });
}

/**
 * Returns a function that asks the device what is urgent, and says so in words. It alerts whenever there is news of that.
 * It works while the page is locked, and needs no events. A page that has those says how many messages it has announced.
 * Any further alert is of a call for help that stands again, or of a roll call that is no longer quiet. No message brings those.
 */
export function urgencyWatch() {
  let known = { owed: 0, help: 0, ended: Infinity, alerts: 0 };
  let hasEnded = false;
  return async (/** @type {number | undefined} */ announced = undefined) => {
    const [before, [now]] = [known, await call("waiting").catch(() => [known])];
    known = now;
    hasEnded ||= now.ended > before.ended;
    const body = [now.owed && words.rollCallWaits, now.help && words.helpWaits, hasEnded && words.rollCallOver].filter(Boolean).join(" ");
    const isNews = announced === undefined
      ? now.alerts > before.alerts || now.owed > before.owed || now.help > before.help
      : (now.help || now.owed > before.owed) && now.alerts > before.alerts + announced;
    if (body && isNews) alertUser("Driftwood", { body, tag: "roll calls", requireInteraction: true });
    return body;
  };
}

/** @param {Incoming} incoming */
function tagOf({ from, rollcall }) {
  const tag = `roll call ${rollcall?.id}`;
  const other = urgent.get(tag);
  // Those who call for help together are each named, but a flood must not fill the screen.
  return rollcall?.kind === "help" && other && other.from !== from && urgent.size < mostCalls ? `${tag} ${from}` : tag;
}

/** Each roll call has a notification of its own, which stays until it is touched. No flood of other mail pushes that out. */
function announceUrgent() {
  const senders = new Set();
  for (const [tag, { from, display_name, desk_name, rollcall }] of urgent) {
    const body = rollcall?.kind === "help" ? words.helpWaits : rollcall?.kind === "close" ? words.rollCallOver : words.rollCallWaits;
    alertUser(nameOf(from, display_name, desk_name), { body, tag, requireInteraction: true }, from);
    senders.add(from);
  }
  urgent.clear();
  return senders;
}

const announce = paced(async () => {
  await sleep(graceMs);
  const [alerted, ids] = [announceUrgent(), [...arrived].slice(-mostAtOnce)];
  arrived.clear();
  for (const id of ids) {
    /** @type {Conversation[]} */
    const [{ display_name: name, desk_name, unread, request }] = await call(conversationPath(id));
    if (!unread || request) continue;
    const body = count(words.unread, unread);
    const listIsHidden = !document.querySelector("nav")?.offsetParent;
    if (listIsHidden && route().id !== id) {
      toast(element("a", { className: "row", href: linkTo(id) }, avatar(id), box("lines", who(id, name, desk_name), text("last", body))));
    }
    if (leading && !alerted.has(id)) alertUser(nameOf(id, name, desk_name), { body, tag: id }, id);
  }
});

const announceRevived = paced(async () => {
  await sleep(graceMs);
  const announced = urgentSince;
  urgentSince = 0;
  await watch(announced);
});

/**
 * @param {import("./feed.js").News} news
 * @param {boolean} forAllTabs whether this tab is the one that notifies the system
 */
export function notify(news, forAllTabs) {
  leading = forAllTabs;
  for (const id of news.arrived) arrived.add(id);
  if (leading) for (const incoming of news.urgent) urgent.set(tagOf(incoming), incoming);
  if (leading) urgentSince += news.urgent.length;
  if (leading && news.fresh) (watch = urgencyWatch())();
  if (leading && news.rollCalls) announceRevived();
  if (news.arrived.size) announce();
}
