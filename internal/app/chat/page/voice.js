// Records voice notes, and plays them.

import { box, element } from "./dom.js";
import { amount } from "./format.js";
import { host } from "./host.js";
import { attempt, formSheet, sheet } from "./sheet.js";
import { topDialog } from "./touch.js";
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
  if (!mimeType || !navigator.mediaDevices) throw new Error(words.noMicrophone);
  // The browser may ask for permission, and the answer may come when the user has gone on to something else.
  const { dialog: asking } = sheet(words.voiceNote, element("p", { className: "hint" }, words.awaitsMicrophone));
  const microphone = await navigator.mediaDevices.getUserMedia({ audio: { channelCount: 1 } }).catch(() => undefined);
  const isWanted = topDialog() === asking;
  asking.close();
  if (!microphone) throw new Error(words.noMicrophone);
  if (!isWanted) return microphone.getTracks().forEach((track) => track.stop());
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
 * A player that has started keeps its connection even while it is paused, and a browser opens only six to one server. So only
 * one player is in use at a time, in all tabs together. This makes that one let go.
 */
let release = () => {};
const players = new BroadcastChannel(`${location.pathname} sound`);
players.onmessage = () => release();

/**
 * @param {string} url
 * @param {() => HTMLElement} asFile stands in for a sound that this browser cannot play
 */
export function player(url, asFile) {
  const audio = host.point(element("audio", { controls: true, preload: "metadata", ariaLabel: words.voiceNote }), url);
  const made = box("voice", audio);
  audio.onerror = () => made.replaceChildren(asFile());
  let resumeAt = 0;
  const letGo = () => {
    [release, resumeAt] = [() => {}, audio.ended ? 0 : audio.currentTime];
    audio.load();
  };
  audio.onplay = audio.onseeking = () => {
    if (release === letGo) return;
    release();
    players.postMessage("");
    release = letGo;
    if (resumeAt && !audio.seeking) audio.currentTime = resumeAt;
  };
  return made;
}
