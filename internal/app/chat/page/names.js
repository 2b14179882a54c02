// Says who someone is. Colleagues choose display names and the names of teams, so neither is ever shown
// without the name that the operator has given the device, and neither can push that out of sight. Only a name that
// the desk has signed ever comes first, and it does so where the device's name was drawn at random.

import { call, conversationPath, isTeam } from "./api.js";
import { element, icon, text } from "./dom.js";

/** @param {string} id */
const isDrawn = (id) => /^[b-df-hjkmnp-tvwxz]\d[\db-df-hjkmnp-tvwxz]{3}-[\db-df-hjkmnp-tvwxz]{6}$/.test(id);

/** @param {string} chosen */
const unbracketed = (chosen) => chosen.replace(/\p{Ps}/gu, "(").replace(/\p{Pe}/gu, ")");

/**
 * Makes the label of a person or a team.
 * @param {string} id
 * @param {string} [displayName]
 * @param {string} [deskName] which alone is shown in square brackets, or with a seal
 */
export function who(id, displayName = id, deskName = "") {
  const [name, manager] = id.split("@");
  if (manager) return element("span", { className: "named" }, text("chosen who", name), element("bdi", { className: "device", dir: "ltr" }, `@${manager}`));
  if (deskName && isDrawn(id)) return element("span", { className: "named sealed" }, text("chosen who", deskName), icon("seal"), " ", text("device", id));
  const isNamed = !!displayName && displayName !== id;
  return element("span", { className: "named" }, text("device who", id), isNamed && " ", isNamed && text("chosen", deskName ? `[${deskName}]` : unbracketed(displayName)));
}

/**
 * Makes a person's label where only her id is at hand. It gains the desk's name for her once the device has given that.
 * @param {string} id
 */
export function whoIs(id) {
  const label = who(id);
  const rename = (/** @type {{desk_name?: string}[]} */ [{ desk_name }]) => desk_name && label.replaceWith(who(id, desk_name, desk_name));
  if (!isTeam(id)) call(conversationPath(id)).then(rename, () => {});
  return label;
}

/**
 * Says the same as who, for a sentence or a notification, which may be cut at its end.
 * @param {string} id
 * @param {string} [displayName]
 * @param {string} [deskName]
 */
export function nameOf(id, displayName = id, deskName = "") {
  const [name, manager] = id.split("@");
  if (manager) return `${manager} › \u2068${name}\u2069`;
  if (deskName && isDrawn(id)) return `\u2068${deskName}\u2069 · ${id}`;
  return displayName && displayName !== id ? `${id} (\u2068${unbracketed(displayName)}\u2069)` : id;
}

/** @param {string} id */
export function avatar(id) {
  return tinted(element("span", { className: "avatar", ariaHidden: "true" }, isTeam(id) ? icon("team") : isDrawn(id) ? icon("person") : id[0].toUpperCase()), id);
}

/**
 * @param {HTMLElement} target
 * @param {string} id
 */
export function tinted(target, id) {
  target.style.setProperty("--hue", String([...id].reduce((hue, letter) => (hue * 37 + letter.charCodeAt(0) * 11) % 360, 0)));
  return target;
}
