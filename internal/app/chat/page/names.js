// Says who someone is. Colleagues choose display names and the names of teams, so neither is ever shown
// without the name that the operator has given the device, and neither can push that out of sight.

import { isTeam } from "./api.js";
import { element, icon, text } from "./dom.js";

/** @param {string} chosen */
const unbracketed = (chosen) => chosen.replace(/\p{Ps}/gu, "(").replace(/\p{Pe}/gu, ")");

/**
 * Makes the label of a person or a team.
 * @param {string} id
 * @param {string} [displayName]
 * @param {string} [deskName] which alone is shown in square brackets
 */
export function who(id, displayName = id, deskName = "") {
  const [name, manager] = id.split("@");
  if (manager) return element("span", { className: "named" }, text("chosen who", name), element("bdi", { className: "device", dir: "ltr" }, `@${manager}`));
  const isNamed = !!displayName && displayName !== id;
  return element("span", { className: "named" }, text("device who", id), isNamed && " ", isNamed && text("chosen", deskName ? `[${deskName}]` : unbracketed(displayName)));
}

/**
 * The same, for a sentence or a notification, which may be cut at its end.
 * @param {string} id
 * @param {string} [displayName]
 */
export function nameOf(id, displayName = id) {
  const [name, manager] = id.split("@");
  if (manager) return `${manager} › \u2068${name}\u2069`;
  return displayName && displayName !== id ? `${id} (\u2068${unbracketed(displayName)}\u2069)` : id;
}

/** @param {string} id */
export function avatar(id) {
  return tinted(element("span", { className: "avatar", ariaHidden: "true" }, isTeam(id) ? icon("team") : id[0].toUpperCase()), id);
}

/**
 * @param {HTMLElement} target
 * @param {string} id
 */
export function tinted(target, id) {
  target.style.setProperty("--hue", String([...id].reduce((hue, letter) => (hue * 37 + letter.charCodeAt(0) * 11) % 360, 0)));
  return target;
}
