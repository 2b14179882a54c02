// The web app: starts the device in a worker, has it opened, and then shows the chat page.

import { hasRun, watchAbsence } from "./absence.js";
import { Refusal, post } from "./api.js";
import { button, element } from "./dom.js";
import { showEnd } from "./endings.js";
import { Engine } from "./engine.js";
import { unlock, untilOpen } from "./entering.js";
import { host } from "./host.js";
import { dropInvitation, takeLink } from "./invitations.js";
import { forgetDevice, hadDevice, noteDevice, noteVolume, removeVolume } from "./keeping.js";
import * as life from "./life.js";
import { sleep } from "./pace.js";
import { phrases } from "./phrases.js";
import { show } from "./screen.js";
import { confirmSheet, toast } from "./sheet.js";
import { showElsewhere, takeTurn } from "./tabs.js";

/** @import {Ending} from "./endings.js" */

/** @type {Engine | undefined} */
let engine;
/** @type {(() => void) | undefined} set while the device is open */
let stopWatching;

function stop() {
  engine?.stop();
  stopWatching?.();
}

/**
 * @param {Ending} ending
 * @param {string} cause
 */
function end(ending, cause) {
  stop();
  if (ending === "wiped") forgetDevice();
  if (ending !== "damaged") return showEnd(ending, ending === "wiped" ? "" : cause);
  const erase = () => removeVolume().then(() => location.replace("/"));
  showEnd(ending, cause, button(phrases.erase, () => confirmSheet(phrases.erase, phrases.eraseNote, erase), "solid danger"));
}

/** Lets the device write what is pending, though it would lose nothing that it has confirmed. */
async function stopGently() {
  const longestMs = 5000;
  await Promise.race([life.close().catch(() => {}), sleep(longestMs)]);
  stop();
}

/** @param {Event} event */
function followLink(event) {
  if (!takeLink()) return;
  event.stopImmediatePropagation(); // the chat page would take it for a conversation
  if (!stopWatching) return location.reload();
  dropInvitation();
  toast(phrases.hasDevice);
}

/** A phone may have frozen a page that was out of sight, and its links are then dead though nothing says so. */
function watchNetwork() {
  const awayMs = 20_000;
  const moved = () => post("v1/network-changed").catch(() => {});
  let hiddenAt = Infinity;
  addEventListener("online", moved);
  document.addEventListener("visibilitychange", () => {
    if (document.hidden) hiddenAt = Date.now();
    else if (Date.now() - hiddenAt > awayMs) moved();
  });
}

export async function run() {
  takeLink();
  addEventListener("popstate", followLink);
  // A page that the browser keeps for its back button must keep neither the device nor its file.
  addEventListener("pagehide", stop);
  addEventListener("pageshow", ({ persisted }) => persisted && location.reload());

  // The tab that has just installed the app is mostly still open, and has nothing to lose.
  await takeTurn(!hadDevice(), () => {
    stop();
    showElsewhere();
  });
  if (hasRun()) unlock(); // she can type while the program loads
  else show("starting", { title: "Driftwood" }, element("progress", { ariaLabel: phrases.opening }));
  const started = (engine = new Engine(end));
  host.fetch = (url, init) => started.fetch(url, init);
  noteVolume((await started.ready).isNew);
  document.head.append(/** @type {HTMLTemplateElement} */ (document.getElementById("later")).content);
  const hosting = import("./hosting.js");
  if ((await life.stage()) === "erasing") return life.erase().then(() => end("wiped", ""));
  await untilOpen();

  noteDevice(true);
  stopWatching = watchAbsence();
  life.awaitEnd().catch((error) => {
    const code = error instanceof Refusal && error.code;
    if (code !== "stopped") end(code === "wiped" ? "wiped" : "failed", error.message);
  });
  watchNetwork();

  await (await hosting).showChatPage(stopGently);
}
