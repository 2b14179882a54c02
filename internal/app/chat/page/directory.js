// Asks the staff directory for someone whom the device does not know. Each search is counted, so only a touch starts one.

import { address, post } from "./api.js";
import { box, button, element, setChildren } from "./dom.js";
import { status } from "./status.js";
import { explain, words } from "./words.js";

/** @import {Found} from "./api.js" */
/** @import {Person} from "./people.js" */

/** @param {string} said */
const hint = (said) => element("p", { className: "hint", role: "status" }, said);

/**
 * Makes the button for some words, which gives way to what they find. There is none without a directory.
 * @param {string} typed
 * @param {(person: Person) => Node} row
 */
export function offerDirectory(typed, row) {
  if (!status.directory || !typed.trim()) return false;
  const view = box("directory");
  const offer = button(words.askDirectory, async () => {
    setChildren(view, hint(words.searching));
    try {
      /** @type {Found[]} */
      const [found] = await post(address("v1/directory/search", { q: typed.trim() }));
      const people = (found?.colleagues ?? []).map(({ name, desk_name, job, station }) =>
        ({ id: name, name: desk_name, deskName: desk_name, note: [job, station].filter(Boolean).join(" · ") }));
      setChildren(view, element("h3", {}, words.directory), ...people.map(row),
        found?.more ? hint(words.moreInDirectory) : people.length === 0 && hint(words.nobodyInDirectory));
    } catch (error) {
      setChildren(view, hint(explain(error)), offer);
    }
  });
  view.append(offer);
  return view;
}
