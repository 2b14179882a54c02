// Fits the chat page to a device that runs in the page's own worker.

import { download } from "./api.js";
import { backUp } from "./backups.js";
import { fact } from "./details.js";
import { box, button, element } from "./dom.js";
import { leastPassphrase } from "./entering.js";
import { askToErase } from "./erasing.js";
import { host } from "./host.js";
import { notices } from "./notices.js";
import { phrases } from "./phrases.js";
import { runningRelease } from "./release.js";
import { attempt, closeSheet } from "./sheet.js";
import { Updates } from "./updates.js";
import { wakingSettings, watchWaking } from "./waking.js";
import { words } from "./words.js";

const release = runningRelease().catch(() => 0);

/** @type {Map<HTMLElement, string>} the address of the copy that each picture or sound shows */
const sources = new Map();
/** @type {WeakMap<Element, () => unknown>} */
const loaders = new WeakMap();

const inView = new IntersectionObserver((entries) => {
  for (const { target } of entries.filter((entry) => entry.isIntersecting)) {
    inView.unobserve(target);
    loaders.get(target)?.();
  }
}, { rootMargin: "300px" });

/** A copy must not outlast its message, which may have been erased. */
function dropUnused() {
  for (const [shown, source] of sources) {
    if (shown.isConnected) continue;
    sources.delete(shown);
    URL.revokeObjectURL(source);
  }
}

/**
 * The browser would ask the site for an address, so it is given a copy from the device.
 * @type {typeof host.point}
 */
function point(target, url) {
  if (target instanceof HTMLAnchorElement) {
    target.href = "#";
    target.onclick = (event) => {
      event.preventDefault();
      event.stopPropagation(); // the chat page would take it for a link to the list
      attempt(async () => {
        // As any other type, a file that a stranger has sent could be opened as a page of the app's.
        const href = URL.createObjectURL(new Blob([await download(url)], { type: "application/octet-stream" }));
        element("a", { href, download: target.download }).click();
        setTimeout(() => URL.revokeObjectURL(href), 60_000);
      });
    };
    return target;
  }
  const load = async () => {
    const copy = await download(url);
    const type = /^(image\/(jpeg|png|gif|webp)|audio\/[\w-]+)(;|$)/.test(copy.type) ? copy.type : "application/octet-stream";
    if (target.isConnected) sources.set(target, (target.src = URL.createObjectURL(new Blob([copy], { type }))));
  };
  loaders.set(target, () => load().catch(() => target.dispatchEvent(new Event("error"))));
  inView.observe(target);
  return target;
}

const notifyDirectly = host.notify;

/**
 * Phones show a notification only through the service worker.
 * @type {typeof host.notify}
 */
function notify(title, options, clicked) {
  try {
    notifyDirectly(title, options, clicked);
  } catch {
    navigator.serviceWorker.ready.then((registration) => registration.showNotification(title, { ...options, icon: "icon-192.png" }));
  }
}

/**
 * @param {Updates} updates
 * @param {number} release
 */
function hostChatPage(updates, release) {
  const lookForUpdate = () => {
    closeSheet();
    updates.lookNow();
  };
  const settings = () => [
    wakingSettings(),
    fact(phrases.backup, phrases.backupWhy),
    box("buttons", button(phrases.backUp, backUp), button(phrases.erase, () => askToErase(phrases.eraseNote))),
    fact(phrases.release, String(release)),
    box("buttons", button(phrases.lookForUpdate, lookForUpdate)),
  ];
  Object.assign(host, { isApp: true, leastPassphrase, point, notify, notices, settings });
  Object.assign(words, phrases.chat);
  words.device["This device's disk takes no writes, so it can neither send nor receive:"] = phrases.diskFull;
  new MutationObserver(dropUnused).observe(document.documentElement, { childList: true, subtree: true });
}

/** @param {() => Promise<void>} stopDevice comes before an update */
export async function showChatPage(stopDevice) {
  const updates = new Updates(stopDevice);
  hostChatPage(updates, await release);
  await import("./chat.js");
  updates.watch();
  watchWaking();
}
