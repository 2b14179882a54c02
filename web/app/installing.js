// Has the app installed before it holds a device.

import { button, element } from "./dom.js";
import { openFolder } from "./folder.js";
import { isKept, keepAsTrial, standalone } from "./keeping.js";
import { offer } from "./offer.js";
import { phrases } from "./phrases.js";
import { say, show, steps } from "./screen.js";
import { words } from "./words.js";

/** There an installed app has storage of its own, and the browser's is cleared after a week without use. */
const isSafari = "standalone" in navigator;
/** A page without HTTPS is a trial on the user's own machine. */
const isTrial = location.protocol === "http:";

/**
 * Resolves once the browser will keep the device's files. On a phone, the installed app mostly goes on in this one's place.
 * @param {string} invitation if the user has one
 * @returns {Promise<void>}
 */
export async function untilKept(invitation) {
  if (standalone.matches) navigator.storage.persist?.().then(openFolder);
  if (await isKept()) return;
  return new Promise((resolve) => {
    const outcome = element("p", { className: "problem", role: "alert" });
    const install = button(phrases.install, async () => {
      install.hidden = true; // an offer can be used once, and the steps remain
      byHand.hidden = false;
      await (await offer).prompt();
    }, "solid");
    const byHand = steps(isSafari ? phrases.installInSafari : phrases.installByMenu);
    const copy = button(phrases.copyInvitation, () => navigator.clipboard.writeText(invitation).then(() => words.copied, () => words.notCopied).then((said) => (copy.textContent = said)), "solid");
    const keep = button(isTrial ? phrases.tryHere : phrases.keepHere, async () => {
      if (isTrial) resolve(keepAsTrial());
      else if (await navigator.storage.persist?.()) resolve();
      else outcome.textContent = phrases.notKept;
    });
    install.hidden = true;
    offer.then(() => ([install.hidden, byHand.hidden] = [false, true]));
    standalone.addEventListener("change", () => standalone.matches && resolve(untilKept(invitation)));
    addEventListener("appinstalled", () => standalone.matches || show("installed", { title: phrases.installed }, say(phrases.openInstalled)));
    show("installing", { title: phrases.installTitle }, say(phrases.installWhy), isSafari && !!invitation && copy, byHand, install, outcome, (isTrial || !isSafari) && keep);
  });
}
