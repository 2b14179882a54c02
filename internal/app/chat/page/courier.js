// Carrying the camp's mail to the relays, and their replies back.

import { call } from "./api.js";
import { fact } from "./details.js";
import { element } from "./dom.js";
import { number } from "./format.js";
import { formSheet } from "./sheet.js";
import { readStatus, status } from "./status.js";
import { words } from "./words.js";

export async function openCourier() {
  await readStatus();
  const { courier = false, carrying = 0, unposted = 0 } = status.pouches ?? {};
  formSheet(words.carry, courier ? words.stopCarrying : words.startCarrying, () => call("v1/courier", { method: courier ? "DELETE" : "PUT" }),
    element("p", { className: "hint" }, words.carryNote),
    courier && fact(words.carryingFor, number(carrying)),
    courier && fact(words.stillToPost, number(unposted)),
    courier && unposted > 0 && element("p", { className: "hint" }, words.unpostedNote));
}
