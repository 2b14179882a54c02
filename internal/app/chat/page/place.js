// A field for a location, which the browser can fill in.

import { address, call } from "./api.js";
import { button, element } from "./dom.js";
import { asLocation } from "./format.js";
import { field } from "./sheet.js";
import { words } from "./words.js";

/** @import {Place} from "./api.js" */

/**
 * Returns the parts of a form, and a function that has the device read what was typed. That gives "" for an empty field.
 * @param {boolean} required
 */
export function placeField(required) {
  const input = element("input", { id: "place", required, dir: "ltr", placeholder: "33.5138, 36.2765", autocomplete: "off" });
  const note = element("p", { className: "hint", role: "status" });
  const locate = () => {
    note.textContent = words.locating;
    navigator.geolocation.getCurrentPosition(({ coords }) => {
      input.value = `${coords.latitude.toFixed(6)}, ${coords.longitude.toFixed(6)}, ${Math.ceil(coords.accuracy)}`;
      note.textContent = "";
    }, () => (note.textContent = words.noPosition), { enableHighAccuracy: true, timeout: 60_000 });
  };
  const read = async () => {
    if (!required && !input.value.trim()) return "";
    /** @type {Place[]} */
    const [place] = await call(address("v1/location", { location: input.value.trim() }))
      .catch((error) => Promise.reject(error.code === "bad_request" ? new Error(words.badPlace) : error));
    return asLocation(place);
  };
  return { parts: [field(words.coordinates, input), button(words.myPosition, locate), note], read, typed: () => input.value.trim() };
}
