// Prepares photos for a thin link.

import { element } from "./dom.js";
import { fill } from "./format.js";
import { words } from "./words.js";

/** A long picture, such as a scrolling screenshot, stays wide enough to read, up to the length that a browser can draw. */
const [longestSide, narrowestSide, longestDrawn] = [1600, 720, 16_000];

// A preview travels in the message itself, ahead of the photo. It is a tag, the width and the height
// scaled to fit a byte, and then a small grid of red, green and blue.
const previewTag = 1;
const previewSide = 5;
const previewBytes = 3 + 3 * previewSide ** 2;

/**
 * @param {CanvasImageSource} source
 * @param {number} width
 * @param {number} height
 */
function redraw(source, width, height) {
  const pen = /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(width, height).getContext("2d"));
  pen.fillStyle = "white"; // JPEG has no transparency
  pen.fillRect(0, 0, width, height);
  pen.imageSmoothingQuality = "high";
  pen.drawImage(source, 0, 0, width, height);
  return pen;
}

/**
 * Redraws a photo at a size that a thin link can carry. That also drops its metadata, such as the place
 * where it was taken.
 * @param {File} original
 */
export async function shrink(original) {
  const photo = await createImageBitmap(original).catch(() => {
    throw new Error(fill(words.notAPicture, { name: original.name }));
  });
  const longest = Math.max(photo.width, photo.height);
  const fitted = (/** @type {number} */ side) => [photo.width, photo.height].map((length) => Math.ceil((length * side) / longest));
  const readable = (longest * narrowestSide) / Math.min(photo.width, photo.height);
  const [width, height] = fitted(Math.min(longest, Math.max(longestSide, readable), longestDrawn));
  const { canvas } = redraw(photo, width, height);
  const jpeg = await canvas.convertToBlob({ type: "image/jpeg", quality: 0.8 });
  const grid = redraw(canvas, previewSide, previewSide).getImageData(0, 0, previewSide, previewSide).data;
  return {
    file: new File([jpeg], original.name.replace(/(\.\w+)?$/, ".jpg"), { type: jpeg.type }),
    preview: btoa(String.fromCharCode(previewTag, ...fitted(255), ...grid.filter((_, i) => i % 4 !== 3))),
  };
}

/**
 * Draws a preview, unless it is of another kind.
 * @param {string} preview in base64
 */
export function drawPreview(preview) {
  const bytes = Uint8Array.from(atob(preview), (letter) => letter.charCodeAt(0));
  if (bytes.length !== previewBytes || bytes[0] !== previewTag) return undefined;
  const pixels = new ImageData(previewSide, previewSide);
  pixels.data.set(pixels.data.map((_, i) => (i % 4 === 3 ? 255 : bytes[3 + i - Math.floor(i / 4)])));
  const canvas = element("canvas", { width: previewSide, height: previewSide, role: "img", ariaLabel: words.photo });
  canvas.getContext("2d")?.putImageData(pixels, 0, 0);
  canvas.style.aspectRatio = `${bytes[1] || 1} / ${bytes[2] || 1}`;
  return canvas;
}
