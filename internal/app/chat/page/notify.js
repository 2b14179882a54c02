// Tells the user of new mail.

import { call, conversationPath } from "./api.js";
import { box, button, element, text } from "./dom.js";
import { count } from "./format.js";
import { avatar, nameOf, who } from "./names.js";
import { paced, sleep } from "./pace.js";
import { go, linkTo, route } from "./route.js";
import { toast } from "./sheet.js";
import { words } from "./words.js";

/** @import {Conversation} from "./api.js" */

/** Time for a tab that shows the conversation to mark it as read. */
const graceMs = 500;
/** A flood names only its newest few conversations. */
const mostAtOnce = 3;

/** @type {Set<string>} */
const arrived = new Set();
let leading = false;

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

const announce = paced(async () => {
  await sleep(graceMs);
  const ids = [...arrived].slice(-mostAtOnce);
  arrived.clear();
  for (const id of ids) {
    /** @type {Conversation[]} */
    const [{ display_name: name, unread }] = await call(conversationPath(id));
    if (!unread) continue;
    const body = count(words.unread, unread);
    const listIsHidden = !document.querySelector("nav")?.offsetParent;
    if (listIsHidden && route().id !== id) {
      toast(element("a", { className: "row", href: linkTo(id) }, avatar(id), box("lines", who(id, name), text("last", body))));
    }
    // The system keeps notifications where no deletion reaches, so they never hold the text.
    if (!leading || permission() !== "granted") continue;
    new Notification(nameOf(id, name), { body, tag: id }).onclick = () => {
      focus();
      go(id);
    };
  }
});

/**
 * @param {Set<string>} ids of conversations with new mail
 * @param {boolean} forAllTabs whether this tab is the one that notifies the system
 */
export function notify(ids, forAllTabs) {
  leading = forAllTabs;
  for (const id of ids) arrived.add(id);
  if (ids.size) announce();
}
