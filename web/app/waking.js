// Lets the relays have the browser say that mail waits, while the app is closed. It is off until the user chooses it.

import { call } from "./api.js";
import { fact } from "./details.js";
import { box, button, element, setChildren } from "./dom.js";
import { unsubscribe, wakingKey } from "./keeping.js";
import { notice } from "./notices.js";
import { paced } from "./pace.js";
import { Mistake, explainStep, phrases } from "./phrases.js";
import { confirmSheet, toast } from "./sheet.js";

/** The key changes with a burn, and until the next look the relays that stay can still wake the app. */
const lookMs = 30_000;
const lookAtSettingsMs = 500;
const lookWhileLockedMs = 10_000;
/** The relays soon say whether a subscription has ended, and the app may be open only briefly. */
const firstLooksMs = [2000, 5000, 12_000];
/** One relay's word starts a renewal, and it may be lying. */
const renewalGapMs = 600_000;

/** @type {{offered: boolean, key: string, relays: number, rejected: boolean}} */
let state = { offered: false, key: "", relays: 0, rejected: false };
let renewedAt = -Infinity;

const isChosen = () => localStorage.getItem(wakingKey) !== null;
const pushManager = async () => (await navigator.serviceWorker.ready).pushManager;

/** @param {PushSubscription} subscription */
const keyOf = ({ options }) => btoa(String.fromCharCode(...new Uint8Array(options.applicationServerKey ?? new ArrayBuffer(0))));

/** @param {PushSubscription} [subscription] */
async function tellDevice(subscription) {
  const body = JSON.stringify(subscription ? { address: subscription.endpoint, key: keyOf(subscription) } : {});
  [state] = await call("life/waking", { method: "POST", body });
}

async function subscribe() {
  // The service worker cannot load the app's words.
  await (await caches.open("waking")).put("/waking", new Response(phrases.mailMayWait));
  const manager = await pushManager();
  let subscription = await manager.getSubscription();
  if (state.rejected) {
    if (performance.now() - renewedAt < renewalGapMs) throw new Error("the push service rejects each subscription");
    renewedAt = performance.now();
  }
  if (subscription && (state.rejected || keyOf(subscription) !== state.key)) {
    await subscription.unsubscribe();
    subscription = null;
  }
  const applicationServerKey = Uint8Array.from(atob(state.key), (letter) => letter.charCodeAt(0));
  await tellDevice(subscription ?? (await manager.subscribe({ userVisibleOnly: true, applicationServerKey })));
}

/** Whether the user has been told since it last worked. */
let hasFailed = false;

const keepUp = paced(async () => await navigator.locks.request(wakingKey, async () => {
  [state] = await call("life/waking");
  // After a restore the relays still have the subscription of the last phone, which may be in other hands.
  if (!isChosen()) return void (state.offered && (await tellDevice()));
  try {
    await subscribe();
    hasFailed = false;
  } catch {
    if (!hasFailed) notice("waking", phrases.wakingStopped);
    hasFailed = true;
  }
}));

async function turnOn() {
  try {
    if ((await Notification.requestPermission()) !== "granted") throw new Mistake(phrases.wakingNeedsLeave);
    await navigator.locks.request(wakingKey, subscribe);
    localStorage.setItem(wakingKey, "on");
    toast(phrases.wakingAsked);
  } catch (error) {
    toast(explainStep(error).sentence);
    await unsubscribe();
  }
}

const turnOff = () => navigator.locks.request(wakingKey, () => Promise.all([unsubscribe(), tellDevice()]));

/** Behind the padlock the app answers its mail, so no relay posts, and the page sees none of it. The app then gives the alert itself. */
function alertWhileLocked() {
  let known = Infinity;
  const look = async () => {
    const [before, [now]] = [known, await call("life/waking").catch(() => [{ inbox_pos: known }])];
    known = now.inbox_pos;
    if (known > before && isChosen() && document.getElementById("locked")) {
      const options = { body: phrases.mailMayWait, tag: "waking", icon: "icon-192.png", renotify: true, data: Date.now() };
      await (await navigator.serviceWorker.ready).showNotification("Driftwood", options);
    }
  };
  look();
  setInterval(look, lookWhileLockedMs);
}

export function watchWaking() {
  if (!("PushManager" in window)) return;
  keepUp();
  for (const ms of firstLooksMs) setTimeout(keepUp, ms);
  setInterval(keepUp, lookMs);
  alertWhileLocked();
  navigator.serviceWorker.ready.then((worker) => worker.getNotifications({ tag: "waking" })).then((shown) => shown.forEach((each) => each.close()));
}

/** It says that waking is on only once a relay has stored the subscription. */
export function wakingSettings() {
  const view = element("div", { id: "waking-settings" });
  if (!("PushManager" in window)) return false;
  let shown = "";
  const draw = () => {
    const sentence = !isChosen() ? state.offered && phrases.wakingOff : hasFailed ? phrases.wakingStopped : state.relays ? phrases.wakingOn : phrases.wakingAsked;
    view.hidden = !sentence;
    if (!sentence || sentence === shown) return;
    shown = sentence;
    const change = isChosen() ? button(phrases.turnOff, turnOff) : button(phrases.turnOn, () => confirmSheet(phrases.turnOn, phrases.wakingWarning, turnOn));
    setChildren(view, fact(phrases.waking, sentence), box("buttons", change));
  };
  draw();
  const looking = setInterval(async () => {
    if (!view.isConnected) return clearInterval(looking);
    [state] = await call("life/waking").catch(() => [state]);
    draw();
  }, lookAtSettingsMs);
  return view;
}
