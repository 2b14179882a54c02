// Keeps an invitation that came by a link until it is used, since installing the app opens it anew without the link.

const key = "invitation";

export const heldInvitation = () => localStorage.getItem(key) ?? "";
export const dropInvitation = () => localStorage.removeItem(key);

/** @param {string} text */
export const holdInvitation = (text) => localStorage.setItem(key, text);

/** Takes an invitation out of the address, and reports whether there was one. No server sees that part of a link. */
export function takeLink() {
  const [[text = ""] = []] = new URLSearchParams(location.hash.slice(1)); // decodes without throwing
  if (!/^driftwood:/i.test(text)) return false;
  holdInvitation(text);
  history.replaceState(null, "", "/");
  return true;
}
