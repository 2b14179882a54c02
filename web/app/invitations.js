// Keeps an invitation that came by a link until it is used, since installing the app opens it anew without the link.

const key = "invitation";

export const heldInvitation = () => localStorage.getItem(key) ?? "";
export const dropInvitation = () => localStorage.removeItem(key);

/** @param {string} text */
export const holdInvitation = (text) => localStorage.setItem(key, text);

/**
 * After a site is seized, people get links to a new one. A device that joined here with one would be in the same hands again.
 * @param {string} text as it was pasted
 */
export function leadsElsewhere(text) {
  const [site = location.origin] = text.toLowerCase().match(/https?:\/\/[^\s/]+(?=\/#driftwood:)/) ?? [];
  return site !== location.origin;
}

/** Takes an invitation out of the address, and reports whether there was one. No server sees that part of a link. */
export function takeLink() {
  const [[text = ""] = []] = new URLSearchParams(location.hash.slice(1)); // decodes without throwing
  if (!/^driftwood:/i.test(text)) return false;
  holdInvitation(text);
  history.replaceState(null, "", "/");
  return true;
}
