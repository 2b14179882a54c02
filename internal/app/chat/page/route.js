// Which conversation is open, and perhaps at which message. Each step is sealed into the tab's history, so Back and
// reloading work. The address names nobody, since the browser keeps every address that it has shown.

import { seal, unseal } from "./sealed.js";

/** @typedef {{id: string, order: number}} Route */

/** @type {Route} */
const home = { id: "", order: 0 };
/** The end of the address while any conversation is open. */
const anyConversation = "#/";

let current = home;
let moved = () => {};

export const route = () => current;

/** @param {string} id */
export const linkTo = (id) => `#${encodeURIComponent(id)}`;

/** @param {string} hash of a link */
function parse(hash) {
  const [[path = ""] = []] = new URLSearchParams(hash.slice(1).replaceAll("+", "%2B")); // decodes without throwing
  const [id, order] = path.split("/");
  return { id, order: Number(order) || 0 };
}

/**
 * @param {Route} next
 * @param {"pushState" | "replaceState"} how
 */
function note(next, how) {
  current = next;
  history[how](null, "", location.pathname + (next.id && anyConversation));
  if (next.id) seal("run", next).then((sealed) => current === next && history.replaceState(sealed, ""));
}

/**
 * @param {string} id or none, for the list
 * @param {number} [order]
 */
export function go(id, order = 0) {
  note({ id, order }, id === current.id && order === current.order ? "replaceState" : "pushState");
  moved();
}

/** Leaves the open conversation for the lock screen. */
export const forgetRoute = () => note(home, "replaceState");

/** Follows Back, Forward, a reload, or an address that has been typed. */
async function readHistory() {
  const before = (current = { ...current });
  const next = location.hash === anyConversation ? (await unseal("run", history.state)) ?? home : parse(location.hash);
  if (current !== before) return;
  if (location.hash === anyConversation && next.id) current = next;
  else note(next, "replaceState");
  moved();
}

/** @param {MouseEvent} event on a link to a conversation, which the browser must not visit, here or in another tab */
function takeLink(event) {
  const link = event.target instanceof Element && event.target.closest('a[href^="#"]');
  if (!link) return;
  event.preventDefault();
  if (event.type === "click") go(parse(link.getAttribute("href") ?? "").id);
}

/** @param {() => void} show is called now, and after each move */
export function followRoute(show) {
  moved = show;
  addEventListener("popstate", readHistory);
  for (const use of /** @type {const} */ (["click", "auxclick", "contextmenu", "dragstart"])) document.addEventListener(use, takeLink);
  return readHistory();
}
