// Shows a person's devices, and has the user check one that is new.
import { address, post } from "./api.js";
import { box, button, element, text } from "./dom.js";
import { fill, moment } from "./format.js";
import { field, formSheet } from "./sheet.js";
import { status } from "./status.js";
import { words } from "./words.js";

/** @import {PersonsDevice} from "./api.js" */

/**
 * Lists them. The key of a new one is not shown, so that confirming it takes looking at that device.
 * @param {PersonsDevice[]} devices
 */
export function deviceList(devices) {
  const note = (/** @type {PersonsDevice} */ { name, key, joined, new: isNew }) =>
    [name === status.name && words.thisDevice, isNew ? words.notChecked : key, joined && fill(words.joinedAt, { when: moment(Date.parse(joined)) })].filter(Boolean).join(" · ");
  return box("devices", element("h3", {}, words.devices), ...devices.map((device) => box("fact", text("device", device.name), text("", note(device)))));
}

/** Makes the banner's button for a new device under the user's own name. */
export const checkOwnDevice = () => button(words.checkKey, () => {
  const key = element("input", { id: "key", required: true, dir: "ltr", autocapitalize: "none", spellcheck: false });
  formSheet(words.checkKey, words.confirm, () => post(address(`v1/contacts/${encodeURIComponent(status.address)}/confirm`, { key: key.value.trim() })),
    element("p", {}, words.checkOwnKeyNote), field(words.key, key));
});
