// A browser writes a tab's history and storage to its profile, where no deletion or wipe reaches. So what the page keeps
// there is encrypted, under keys that only the unlocked program gives out.

import { call } from "./api.js";

/** @typedef {"run" | "device"} Life a key lasts as long as this run of the program, or as the device */

/** @type {Record<Life, CryptoKey>} set before anything but the lock is drawn */
let keys;
const nonceBytes = 12;

const toBytes = (/** @type {string} */ base64) => Uint8Array.from(atob(base64), (letter) => letter.charCodeAt(0));
const toBase64 = (/** @type {number[]} */ bytes) => btoa(bytes.map((byte) => String.fromCharCode(byte)).join(""));

export async function readKeys() {
  const [given] = await call("keys");
  const take = (/** @type {Life} */ life) => crypto.subtle.importKey("raw", toBytes(given[life]), "AES-GCM", false, ["encrypt", "decrypt"]);
  keys = { run: await take("run"), device: await take("device") };
}

/**
 * @param {Life} life
 * @param {unknown} value
 */
export async function seal(life, value) {
  const iv = crypto.getRandomValues(new Uint8Array(nonceBytes));
  const sealed = await crypto.subtle.encrypt({ name: "AES-GCM", iv }, keys[life], new TextEncoder().encode(JSON.stringify(value)));
  return toBase64([...iv, ...new Uint8Array(sealed)]);
}

/**
 * Gives undefined for what another run or another device has sealed.
 * @param {Life} life
 * @param {string | null} sealed
 */
export async function unseal(life, sealed) {
  const bytes = toBytes(sealed ?? "");
  return crypto.subtle.decrypt({ name: "AES-GCM", iv: bytes.slice(0, nonceBytes) }, keys[life], bytes.slice(nonceBytes))
    .then((plain) => JSON.parse(new TextDecoder().decode(plain)), () => undefined);
}
