// Refuses a browser that lacks what the device needs. It loads the rest only then, since an old one could not even read that.

import "./offer.js";
import { showEnd } from "./endings.js";

const needs = [
  () => isSecureContext,
  () => WebAssembly.compile,
  () => ArrayBuffer.prototype.transfer,
  () => Worker,
  () => navigator.locks,
  () => navigator.storage.getDirectory,
  () => navigator.serviceWorker,
  () => localStorage,
  () => Intl.Segmenter,
  () => Promise.withResolvers,
  () => Array.fromAsync,
  () => CSS.supports("color", "light-dark(red, blue)"),
];

/** @param {() => unknown} need */
function isMet(need) {
  try {
    return Boolean(need());
  } catch {
    return false;
  }
}

const lacking = needs.find((need) => !isMet(need));
if (lacking) showEnd("unfit", String(lacking).replace("() => ", ""));
else import("./app.js").then(({ run }) => run()).catch((error) => showEnd("failed", String(error)));
