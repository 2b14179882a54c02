// A field for a location, which the browser can fill in. That can take it a minute, and the user need not wait.

import { address, call } from "./api.js";
import { button, element } from "./dom.js";
import { asLocation } from "./format.js";
import { field } from "./sheet.js";
import { words } from "./words.js";

/** @import {Place} from "./api.js" */

/** @returns {Promise<string>} the position as the device reads it, or "" if the browser gives none */
const findPosition = () => new Promise((resolve) => navigator.geolocation.getCurrentPosition(
  ({ coords }) => resolve(asLocation({ lat: coords.latitude, lon: coords.longitude, accuracy_m: Math.ceil(coords.accuracy) })),
  () => resolve(""), { enableHighAccuracy: true, timeout: 60_000 }));

/**
 * Returns the parts of a form; a function that has the device read what is in the field, and gives "" for an empty one;
 * and a function that gives the position that is still being sought, if one is.
 * @param {boolean} required
 */
export function placeField(required) {
  const input = element("input", { id: "place", required, dir: "ltr", placeholder: "33.5138, 36.2765" });
  const note = element("p", { className: "hint", role: "status" });
  /** @type {Promise<string> | undefined} */
  let sought;
  let giveUp = () => {};
  const settle = (/** @type {string} */ remark) => {
    [sought, input.required, note.textContent] = [undefined, required, remark];
  };
  const locate = async () => {
    if (sought) return;
    const mine = Promise.race([findPosition(), new Promise((resolve) => (giveUp = () => resolve("")))]);
    [sought, input.required, note.textContent] = [mine, false, words.locating];
    const found = await mine;
    if (sought !== mine) return;
    input.value = found || input.value;
    settle(found ? "" : words.noPosition);
  };
  // What she types is later than her touch, so no position may replace it.
  input.oninput = () => [settle(""), giveUp()];
  const read = async () => {
    if (!required && !input.value.trim()) return "";
    /** @type {Place[]} */
    const [place] = await call(address("v1/location", { location: input.value.trim() }))
      .catch((error) => Promise.reject(error.code === "bad_request" ? new Error(words.badPlace) : error));
    return asLocation(place);
  };
  return { parts: [field(words.coordinates, input), button(words.myPosition, locate), note], read, typed: () => input.value.trim(), sought: () => sought };
}
