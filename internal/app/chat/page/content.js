// What a message can hold: text, photos, files and a location.

import { download, erase, post, textOf } from "./api.js";
import { arrange, box, button, element, icon, iconButton, setChildren, text } from "./dom.js";
import { amount, boundary, coordinates, fill, size } from "./format.js";
import { host } from "./host.js";
import { drawPreview } from "./photo.js";
import { attempt, closeWith, confirmSheet, sheet } from "./sheet.js";
import { player } from "./voice.js";
import { fromDevice, words } from "./words.js";

/** @import {Attachment, Place} from "./api.js" */
/** @import {Part} from "./dom.js" */

/** How many characters of a text are shown at first, and with each "Read more". */
const [firstChars, moreChars] = [1500, 50_000];
const pictureTypes = ["image/jpeg", "image/png", "image/gif", "image/webp"];
/** A picture takes four bytes for each pixel once it is drawn, however small its file is. */
const mostPixels = 32_000_000;

/**
 * Splits a text so that the browser lays out only what is in view. A long one would freeze the tab for minutes.
 * @param {string} content
 */
function paragraphs(content) {
  if (content.length <= moreChars) return [element("p", {}, content)];
  const made = [];
  for (let rest = content; rest; ) {
    const end = rest.length <= moreChars ? rest.length : rest.lastIndexOf("\n", moreChars - 1) + 1 || boundary(rest, moreChars) || moreChars;
    const piece = element("p", {}, rest.slice(0, end));
    Object.assign(piece.style, { contentVisibility: "auto", containIntrinsicHeight: "auto 200em" });
    made.push(piece);
    rest = rest.slice(end);
  }
  return made;
}

/** @param {string} content */
export function textBody(content) {
  const made = box("body");
  const show = (/** @type {number} */ chars) => {
    const end = boundary(content, chars) || chars;
    setChildren(made, ...paragraphs(content.slice(0, end)), content.length > chars && button(words.readMore, () => show(chars + moreChars)));
  };
  show(firstChars);
  made.addEventListener("unfold", () => show(content.length));
  return made;
}

/**
 * Gives a piece its true height, which it then remembers. Its guessed one would change as it came into view, and move what follows.
 * @param {HTMLElement} piece
 */
function layOutNow(piece) {
  const usual = piece.style.contentVisibility;
  piece.style.contentVisibility = "";
  requestAnimationFrame(() => requestAnimationFrame(() => (piece.style.contentVisibility ||= usual)));
}

/** The passage that a search has found, until its message is shown. */
let passage = "";

/** @param {string} found the text from just before a hit, in the message that is about to be opened */
export const seek = (found) => void (passage = found);

/**
 * Shows all of the text in a message that was sought, and brings the passage that was found into view.
 * @param {Element | null} sought
 */
export function unfold(sought) {
  const body = sought?.querySelector(".body:not(.absent)");
  if (!body) return;
  body.dispatchEvent(new Event("unfold"));
  let at = passage ? body.textContent.indexOf(passage) : -1;
  passage = "";
  for (const piece of body.querySelectorAll("p")) {
    const content = piece.firstChild;
    if (content instanceof Text && at >= 0 && at < content.length) {
      const place = element("span", {});
      for (const near of [piece.previousElementSibling, piece]) if (near instanceof HTMLElement) layOutNow(near);
      piece.insertBefore(place, content.splitText(at));
      place.scrollIntoView({ block: "center" });
      place.dispatchEvent(new Event("found", { bubbles: true }));
      place.remove();
      return piece.normalize();
    }
    at -= piece.textContent.length;
  }
}

/**
 * Shows a body that is long or is not text, once it comes into view. Whatever is UTF-8 is text, even if it
 * begins like a picture.
 * @param {string} url
 */
export function fetchedBody(url) {
  const made = box("fetched", box("body absent", "…"));
  const load = async () => {
    const body = await download(url);
    const content = await textOf(body);
    if (content !== undefined) return textBody(content);
    return pictureTypes.includes(body.type) ? picture(url, words.photo, body.size) : fileLink(url, words.file, body.size);
  };
  const watcher = new IntersectionObserver(async (entries) => {
    if (!entries.some((entry) => entry.isIntersecting)) return;
    watcher.disconnect();
    made.replaceChildren(await load().catch(() => box("body absent", words.noCopy)));
    unfold(made.closest(".sought"));
  });
  watcher.observe(made);
  return made;
}

/**
 * @param {string} url
 * @param {string} name
 * @param {number} bytes
 * @param {HTMLCanvasElement} [preview] gives the picture's shape before it has loaded
 */
function picture(url, name, bytes, preview) {
  const image = host.point(element("img", { alt: name, loading: "lazy" }), url);
  image.style.aspectRatio = preview?.style.aspectRatio ?? "";
  image.style.visibility = "hidden"; // so the browser reads only its size
  const enlarge = () => {
    const { dialog } = sheet(name, element("img", { src: image.src, alt: name }), host.point(element("a", { className: "solid", download: name }, words.save), url));
    dialog.classList.add("viewer");
    closeWith(dialog, made);
  };
  const made = element("button", { className: "picture" }, image);
  const place = box("", made);
  place.style.display = "contents";
  const offerAsFile = () => setChildren(place, fileLink(url, name, bytes));
  image.onerror = offerAsFile;
  image.onload = () => {
    if (image.naturalWidth * image.naturalHeight > mostPixels) return offerAsFile();
    image.style.visibility = "";
    made.onclick = enlarge;
  };
  return place;
}

/**
 * @param {string} url
 * @param {string} name
 * @param {number} bytes
 */
function fileLink(url, name, bytes) {
  return host.point(element("a", { className: "card", download: name }, icon("file"), box("lines", text("who", name), text("last", size(bytes)))), url);
}

/** @param {Place} place */
export function locationCard(place) {
  const accuracy = place.accuracy_m && fill(words.accuracy, { distance: amount(place.accuracy_m, "meter") });
  return element("a", { className: "card location", href: `geo:${place.lat},${place.lon}`, title: words.openMap },
    icon("location"), box("lines", element("bdi", { className: "who", dir: "ltr" }, coordinates(place)), text("last", accuracy || words.location)));
}

/**
 * @param {Attachment} attachment
 * @param {string} url
 * @param {boolean} received
 * @returns {Part}
 */
export function attachmentPart(attachment, url, received) {
  const { name, type, state, preview } = attachment;
  const isHere = state === "complete" || !received;
  const isUnfinished = state !== "complete" && (received || state !== "pending" || attachment.bytes !== attachment.size);
  const content = () => {
    const blurred = preview ? drawPreview(preview) : undefined;
    if (isHere && type.startsWith("audio/")) return player(url, () => fileLink(url, name, attachment.size));
    if (isHere) return pictureTypes.includes(type) ? picture(url, name, attachment.size, blurred) : fileLink(url, name, attachment.size);
    return blurred ? box("picture", blurred) : box("card", icon("file"), text("who", name));
  };
  return {
    key: [url],
    make: () => box("attachment"),
    update: (made) => arrange(made, [
      { key: ["content", isHere], make: content },
      isUnfinished && { key: [state, attachment.reason], make: () => transfer(attachment, url, received), update: (row) => showProgress(row, attachment) },
    ]),
  };
}

/**
 * @param {Attachment} attachment
 * @param {string} url
 * @param {boolean} received
 */
function transfer({ state, reason, size: bytes }, url, received) {
  if (state !== "pending") return box("transfer", text("reason", reason ? fromDevice(reason) : words[state === "lost" ? "lost" : "declined"]));
  const putOff = received && reason;
  return box("transfer",
    box("lines", !putOff && element("progress", { max: bytes }), text("last", size(bytes)), reason && text("reason", fromDevice(reason))),
    putOff && button(words.fetch, () => attempt(() => post(`${url}/fetch`))),
    received && iconButton("close", words.decline, () => confirmSheet(words.decline, words.declineNote, () => erase(url))));
}

/**
 * @param {HTMLElement} row
 * @param {Attachment} attachment
 */
function showProgress(row, { bytes = 0, size: all }) {
  const bar = row.querySelector("progress");
  if (!bar?.nextElementSibling) return;
  bar.value = bytes;
  bar.nextElementSibling.textContent = fill(words.progress, { done: size(bytes), all: size(all) });
}
