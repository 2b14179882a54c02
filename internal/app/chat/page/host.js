// What the page needs of whatever shows it. These suit a program on the same machine, and the web app puts in its own.

/** @import {Child} from "./dom.js" */

export const host = {
  /** The app's device lives in this page, so a reload would stop it. It has no camps. */
  isApp: false,

  /** @type {(url: string, init?: RequestInit) => Promise<Response>} calls the local API */
  fetch: (url, init) => fetch(url, init),

  /**
   * Points a picture, a sound or a link at an address of the local API.
   * @template {HTMLImageElement | HTMLAudioElement | HTMLAnchorElement} Target
   * @param {Target} target
   * @param {string} url
   * @returns {Target}
   */
  point: (target, url) => Object.assign(target, target instanceof HTMLAnchorElement ? { href: url } : { src: url }),

  /** @type {(title: string, options: NotificationOptions, clicked: () => void) => void} */
  notify(title, options, clicked) {
    const notice = new Notification(title, options);
    notice.onclick = () => {
      notice.close();
      clicked();
    };
  },

  /** The fewest characters of a new passphrase. */
  leastPassphrase: 1,

  /** Stands above the conversations. */
  notices: /** @type {Node | string} */ (""),

  /** @type {() => Child[]} more of the settings */
  settings: () => [],
};
