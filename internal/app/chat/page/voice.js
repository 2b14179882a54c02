// Records voice notes, and plays them.

import { box, element } from "./dom.js";
import { amount } from "./format.js";
import { attempt, formSheet } from "./sheet.js";
import { words } from "./words.js";

/** With its container, speech then takes about 2 kB a second. */
const bitsASecond = 14_000;
/** A microphone that was forgotten stops by itself. */
const longestSeconds = 600;
/** Safari records only the last. */
const containers = { "audio/webm;codecs=opus": "webm", "audio/ogg;codecs=opus": "ogg", "audio/mp4": "m4a" };

/**
 * Records until the user attaches the note. Closing the dialog discards it.
 * @param {(note: File) => void} take
 */
export async function recordVoice(take) {
  const [mimeType, ending] = Object.entries(containers).find(([type]) => window.MediaRecorder?.isTypeSupported(type)) ?? [];
  const microphone = mimeType && await navigator.mediaDevices?.getUserMedia({ audio: { channelCount: 1 } }).catch(() => undefined);
  if (!mimeType || !microphone) throw new Error(words.noMicrophone);
  const recorder = new MediaRecorder(microphone, { mimeType, audioBitsPerSecond: bitsASecond });
  /** @type {Promise<Blob>} */
  const sound = new Promise((resolve) => (recorder.ondataavailable = ({ data }) => resolve(data)));
  const clock = element("p", { className: "recording", role: "timer" }, amount(0, "second"));
  const began = performance.now();
  const ticking = setInterval(() => {
    const seconds = Math.round((performance.now() - began) / 1000);
    clock.textContent = amount(seconds, "second");
    if (seconds >= longestSeconds || recorder.state === "inactive") stop();
  }, 1000);
  const stop = () => {
    clearInterval(ticking);
    clock.classList.add("stopped");
    recorder.stop();
    for (const track of microphone.getTracks()) track.stop();
  };
  let isSettled = false;
  const attach = async () => {
    isSettled = true;
    stop();
    const whole = await sound;
    if (!whole.size) throw new Error(words.nothingRecorded);
    take(new File([whole], `voice.${ending}`, { type: mimeType.split(";")[0] }));
  };
  recorder.start();
  const { dialog } = formSheet(words.voiceNote, words.attach, attach, clock);
  // Only its own Close button throws a recording away. A lock or another dialog leaves it with the draft.
  dialog.querySelector("header button")?.addEventListener("click", () => (isSettled = true));
  dialog.addEventListener("close", () => (isSettled ? stop() : attempt(attach)));
}

/**
 * @param {string} url
 * @param {() => HTMLElement} asFile stands in for a sound that this browser cannot play
 */
export function player(url, asFile) {
  const audio = element("audio", { src: url, controls: true, preload: "metadata", ariaLabel: words.voiceNote });
  const made = box("voice", audio);
  audio.onerror = () => made.replaceChildren(asFile());
  return made;
}
