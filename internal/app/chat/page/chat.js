// The chat page: puts its parts together, and has each read the device again when there is news.

import { membersNear } from "./camp.js";
import { arrange, box, button, element, iconButton, setChildren, text } from "./dom.js";
import { checkOwnDevice } from "./devices.js";
import { follow } from "./feed.js";
import { number } from "./format.js";
import { HelpCalls } from "./help.js";
import { host } from "./host.js";
import { List } from "./list.js";
import { isLocked, lockProgram, untilUnlocked } from "./lock.js";
import { notify, offerNotifications } from "./notify.js";
import { paced } from "./pace.js";
import { Pane } from "./pane.js";
import { refreshPost } from "./post.js";
import { RollCalls } from "./rollcalls.js";
import { followRoute, forgetRoute, go, route } from "./route.js";
import { Search } from "./search.js";
import { Sender } from "./sender.js";
import { addBridges, allowDirect, importRoster, openSettings } from "./settings.js";
import { closeSheet, sheets } from "./sheet.js";
import { readStatus, status } from "./status.js";
import { editTeam } from "./teams.js";
import { guardTouches } from "./touch.js";
import { fromDevice, locale, words } from "./words.js";

/** No event marks the approach of an expiry, a new day or time zone, or a program that hangs. */
const tickMs = 10_000;
/** A program that takes this long over its status is not to be relied on. */
const answerMs = 3000;

Object.assign(document.documentElement, { lang: locale, dir: words.direction });
await untilUnlocked();

/** @type {Pane | undefined} */
let pane;
const sender = new Sender(() => {
  list.draw();
  pane?.thread.draw();
  refreshStatus();
  return Promise.all([list.refresh(), pane?.thread.refresh()]);
});
/** @type {List} */
const list = new List(sender, showUnread);
const search = new Search();
const help = new HelpCalls();
const rollCalls = new RollCalls(() => [list.refresh(), pane?.thread.refresh(), search.followRollCalls()]);

const link = element("span", { id: "link", className: "last", role: "status" });
const banner = element("div", { id: "banner", role: "alert" });
const padlocks = new BroadcastChannel(`${location.pathname} lock`);
padlocks.onmessage = () => lock(true);
const lockButton = iconButton("lock", words.lock, () => [padlocks.postMessage(""), lock(true)]);
const main = element("main", {},
  element("nav", { ariaLabel: words.conversations },
    element("header", {},
      box("lines", element("h1", { id: "me", className: "who" }, status.address), link),
      iconButton("rollcall", words.rollCalls, () => rollCalls.openAll()),
      iconButton("team", words.newTeam, () => editTeam()), lockButton,
      iconButton("settings", words.settings, () => openSettings(refreshStatus))),
    search.field, search.results, list.view, offerNotifications()),
  element("p", { id: "choose", className: "hint" }, words.choose));

const refreshStatus = paced(async () => {
  if (isShut) return;
  const overdue = setTimeout(() => showLost(words.notAnswering, words.notAnswered), answerMs);
  try {
    await readStatus();
    showStatus();
    if (isLost) sender.stall("");
    isLost = false;
    pane?.thread.draw();
    pane?.keepUp();
    if (mailHidden) list.refresh();
    if (mailHidden) pane?.thread.refresh();
    if (status.duty || status.on_duty || help.view.childElementCount) help.refresh();
    rollCalls.refresh(); // no event marks the end of its time
    mailHidden = false;
  } catch (error) {
    if (isLocked(error)) return void lock(false);
    showLost(words.stopped, words.notStored);
    if (mailHidden) emptyViews(); // an answer that was on its way may have filled one again
    else hideMail();
  } finally {
    clearTimeout(overdue);
  }
});

let [isLost, mailHidden, isShut] = [false, false, false];

/**
 * @param {string} warning for the banner
 * @param {string} reason for the messages that this tab is sending
 */
function showLost(warning, reason) {
  isLost = true;
  showLink(false);
  showBanner(warning, false);
  sender.stall(reason);
}

/** A tab that has lost the program would not hear of an erasure or of the lock. It keeps only what the user is writing. */
function hideMail() {
  mailHidden = true;
  closeSheet();
  search.clear();
  emptyViews();
}

function emptyViews() {
  list.hide();
  rollCalls.hide();
  help.hide();
  pane?.thread.hide();
  pane?.composer.draw();
  showUnread();
}

function showStatus() {
  showLink(status.connected.length > 0, membersNear());
  // A camp is cut off for weeks, and no roster or bridge mends that.
  const isAlone = status.cut_off && !status.camp?.members;
  showBanner(fromDevice(status.warning ?? ""), !status.can_send || isAlone || /roster|bridge/.test(status.warning ?? ""));
  help.draw();
  lockButton.hidden = status.protection !== "passphrase";
}

/**
 * @param {boolean} connected
 * @param {string} [otherwise] what to say if it is not
 */
function showLink(connected, otherwise = words.notConnected) {
  const said = connected ? words.connectedBy[status.way ?? "direct"] : otherwise;
  if (link.dataset.said === said) return;
  link.dataset.said = said;
  link.dataset.up = String(connected);
  setChildren(link, said);
}

/**
 * @param {string} warning
 * @param {boolean} offerImport
 */
function showBanner(warning, offerImport) {
  banner.hidden = !warning;
  arrange(banner, [
    { key: [warning], make: () => text("", warning) },
    status.can_send && !!status.devices?.some((device) => device.new) && { key: ["device"], make: checkOwnDevice },
    offerImport && { key: [], make: () => button(words.importRoster, importRoster) },
    offerImport && (status.cut_off || !!status.bridges_blocked) && { key: ["bridges"], make: () => button(words.addBridges, addBridges) },
    offerImport && !!status.bridges_only && (status.cut_off || !!status.bridges_blocked) && { key: ["direct"], make: () => button(words.allowDirect, allowDirect) },
  ]);
}

function showUnread() {
  const unread = (/** @type {string} */ but) => list.conversations.reduce((sum, each) => sum + (each.id === but ? 0 : each.unread), 0);
  document.title = unread("") ? `(${number(unread(""))}) Driftwood` : "Driftwood";
  pane?.showUnread(unread(pane.id));
}

/**
 * Hides first, and asks the program afterwards. A reload then takes the mail out of the page's memory too, unless
 * this tab has the only copy of something, or the device itself.
 * @param {boolean} isAsked by the padlock, so that the program is not locked yet
 */
async function lock(isAsked) {
  if (isShut) return;
  isShut = true;
  hideMail();
  document.body.replaceChildren();
  const saving = pane?.composer.draft.save().catch(() => {});
  pane?.thread.close();
  pane?.view.remove();
  pane = undefined;
  forgetRoute();
  if (isAsked) await lockProgram(saving);
  hideMail(); // whatever was read meanwhile
  if (!host.isApp && dispatchEvent(new Event("beforeunload", { cancelable: true }))) return location.reload();
  await untilUnlocked();
  isShut = false;
  document.body.replaceChildren(banner, host.notices, help.view, rollCalls.view, main);
  open();
  refreshStatus();
}

function open() {
  if (isShut) return;
  const { id, order } = route();
  closeSheet();
  if (id === pane?.id) {
    pane.jump(order);
  } else {
    pane?.close();
    pane = id ? new Pane(id, order, sender, searchWithin) : undefined;
    main.classList.toggle("open", !!pane);
    if (pane) main.append(pane.view);
  }
  if (!matchMedia("(pointer: coarse)").matches) pane?.composer.focus();
  list.draw();
  showUnread();
}

/** @param {import("./api.js").Conversation} conversation */
function searchWithin(conversation) {
  go("");
  search.within(conversation);
}

guardTouches();
document.body.replaceChildren(banner, host.notices, help.view, rollCalls.view, main);
showStatus();
await sender.recover();
await followRoute(open);
follow((news, leading) => {
  if (news.status) refreshStatus();
  if (news.all || news.rollCalls) rollCalls.refresh();
  if (news.help) help.refresh();
  if (news.all || news.changed.size) list.refresh();
  if (pane && (news.all || news.changed.has(pane.id))) {
    pane.thread.refresh();
    refreshPost();
  }
  search.forget(news.removed);
  notify(news, leading);
});
list.refresh();
help.refresh(); // a call can be stored with no duty address

addEventListener("pagehide", () => pane?.composer.draft.leave());
addEventListener("focus", () => {
  pane?.thread.markRead();
  rollCalls.refresh();
});
sheets.addEventListener("change", () => pane?.thread.markRead());
document.addEventListener("visibilitychange", () => pane?.composer.draft.flush());
setInterval(() => {
  refreshStatus();
  list.draw();
}, tickMs);
