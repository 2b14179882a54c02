// Fetches a newer release, and switches to it when the user says so. Otherwise it takes over at the next start.

import { button } from "./dom.js";
import { notice } from "./notices.js";
import { phrases } from "./phrases.js";
import { switchRelease, updateReady } from "./release.js";
import { toast } from "./sheet.js";

const lookMs = 6 * 3600_000;

/** An update is some megabytes, which on such a link would hold up the mail for an hour. */
function isThin() {
  const { saveData, effectiveType = "" } = /** @type {any} */ (navigator).connection ?? {};
  return saveData || effectiveType.endsWith("2g");
}

export class Updates {
  #stopDevice;

  /** @param {() => Promise<void>} stopDevice */
  constructor(stopDevice) {
    this.#stopDevice = stopDevice;
  }

  watch() {
    const look = () => isThin() || this.#look().catch(() => {}); // the app works on while its site is down
    look();
    setInterval(look, lookMs);
  }

  async lookNow() {
    toast(phrases.lookingForUpdate);
    toast(await this.#look().then((found) => (found ? phrases.updateReady : phrases.upToDate), () => phrases.noUpdate));
  }

  async #look() {
    const found = await updateReady().catch((error) => {
      if (error.refused) notice("update", phrases.updateRefused);
      throw error;
    });
    if (found) notice("update", phrases.updateReady, button(phrases.restart, () => this.#restart()));
    return found;
  }

  async #restart() {
    // The chat page objects if it has the only copy of something that its user is sending.
    if (!dispatchEvent(new Event("beforeunload", { cancelable: true }))) return toast(phrases.finishFirst);
    await this.#stopDevice();
    await switchRelease().finally(() => location.reload());
  }
}
