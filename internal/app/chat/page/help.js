// The help button, how far its call has come, and on a dispatcher's device everyone's calls. They stay above the rest of the page.

import { address, call, post } from "./api.js";
import { locationCard, textBody } from "./content.js";
import { arrange, box, button, element, text } from "./dom.js";
import { briefly, fill, number } from "./format.js";
import { isLocked } from "./lock.js";
import { who } from "./names.js";
import { urgencyWatch } from "./notify.js";
import { paced, sleep } from "./pace.js";
import { placeField } from "./place.js";
import { linkTo } from "./route.js";
import { attempt, field, formSheet, toast } from "./sheet.js";
import { status } from "./status.js";
import { words } from "./words.js";

/** @import {HelpCall} from "./api.js" */
/** @import {Part} from "./dom.js" */

const [ringMs, retryMs] = [3000, 1000];
/** Each touch on "Show more" adds so many. */
const pageSize = 20;

export class HelpCalls {
  view = element("aside", { id: "help", ariaLabel: words.helpCalls });
  /** @type {HelpCall[]} */
  #all = [];
  #limit = pageSize;
  /** Off shift. It ends with the tab, so that nobody inherits it. */
  #isMuted = false;
  /** @type {Set<string>} her closed calls that she has put away */
  #dismissed = new Set();
  #alert = urgencyWatch();
  /** @type {AudioContext | undefined} */
  #speaker;

  constructor() {
    this.refresh = paced(async () => {
      this.#all = await call("v1/help", {}, this.#limit + 1);
      this.draw();
      if (this.#rings()) await this.#alert();
    });
    setInterval(() => this.#rings() && this.#beep(), ringMs);
  }

  #rings = () => !this.#isMuted && this.#all.some(({ ringing }) => ringing);

  /** A browser stays silent until its user has touched the page. */
  #beep() {
    const speaker = (this.#speaker ??= new AudioContext());
    if (speaker.state !== "running") return void speaker.resume();
    const tone = new OscillatorNode(speaker, { frequency: 880 });
    tone.connect(new GainNode(speaker, { gain: 0.3 })).connect(speaker.destination);
    tone.start();
    tone.stop(speaker.currentTime + 0.6);
  }

  hide() {
    this.#all = [];
    this.draw();
  }

  draw() {
    const shown = this.#all.filter(({ id, mine, state }) => state !== "closed" || (mine && !this.#dismissed.has(id)));
    const isOpen = shown.some(({ device, state }) => device === status.name && state !== "closed");
    const dismiss = (/** @type {HelpCall} */ { id }) => [this.#dismissed.add(id), this.draw()];
    arrange(this.view, [
      ...shown.slice(0, this.#limit).map((one) => (one.mine ? ownCall(one, dismiss) : dispatch(one))),
      shown.length > this.#limit && { key: [], make: () => button(words.showMore, () => [(this.#limit += pageSize), this.refresh()]) },
      !!status.duty && !isOpen && { key: ["button"], make: () => box("bar", button(words.callForHelp, () => ask(words.callForHelp), "solid danger")) },
      !!status.on_duty && { key: ["shift", this.#isMuted], make: () => this.#shift() },
    ]);
  }

  #shift() {
    const toggle = () => [(this.#isMuted = !this.#isMuted), this.draw()];
    return box("bar", text(this.#isMuted ? "reason" : "last", this.#isMuted ? words.muted : fill(words.onDuty, { name: status.address })),
      button(this.#isMuted ? words.unmute : words.mute, toggle));
  }
}

/**
 * @param {string} [note]
 * @param {string} [location]
 */
const callForHelp = (note, location) => call(address("v1/help", { location }), { method: "POST", body: note, keepalive: true });

/**
 * Opens the form, whose fields may all stay empty.
 * @param {string} title
 */
function ask(title) {
  const [note, place] = [element("textarea", { id: "help-note", rows: 2, maxLength: 500, dir: "auto" }), placeField(false)];
  const isFirst = title === words.callForHelp;
  const send = async () => {
    const sought = place.sought();
    if (isFirst || note.value.trim() || place.typed()) {
      // A place that cannot be read as one goes as words, so that it never holds back her call.
      await place.read().then((location) => callForHelp(note.value, location), () => callForHelp(`${note.value}\n${place.typed()}`));
    }
    if (sought) followWithPosition(sought);
  };
  const { dialog } = formSheet(title, isFirst ? words.callNow : words.send, send, field(words.whatHappened, note), ...place.parts);
  dialog.querySelector("form > button.solid")?.classList.add("danger");
  dialog.focus(); // a keyboard would cover the button
}

/** @param {Promise<string>} sought */
async function followWithPosition(sought) {
  const warn = (/** @type {Event} */ event) => event.preventDefault();
  const follow = async (/** @type {string} */ location) => {
    /** @type {HelpCall[]} */
    const calls = await call("v1/help");
    if (!calls.some(({ device, state }) => device === status.name && state !== "closed")) return;
    if (location) await callForHelp("", location);
    toast(location ? words.positionSent : words.positionNotAdded);
  };
  addEventListener("beforeunload", warn);
  toast(words.positionFollows);
  const location = await sought;
  while (await follow(location).catch((error) => isLocked(error) || toast(words.positionNotAdded))) await sleep(retryMs);
  removeEventListener("beforeunload", warn);
}

/** @param {HelpCall} one */
const standing = ({ state, by = "", by_name, reply }) => box("facts",
  text(by ? "state" : "state help", fill(words.helpStates[state], { name: by_name ? `${by_name} (${by})` : by })), reply && text("", reply));

/**
 * Until a dispatcher has taken it, it must not look as if somebody knows.
 * @param {HelpCall} one
 * @param {(one: HelpCall) => unknown} dismiss
 * @returns {Part}
 */
function ownCall(one, dismiss) {
  const { device, state, by, reply } = one;
  const isHere = device === status.name;
  const held = !by && isHere && (status.expired ? words.helpHeld : state === "not_sent" || !status.connected.length ? words.useRadio : "");
  const buttons = () => box("buttons", button(words.addDetails, () => ask(words.addDetails)), button(words.callAgain, () => attempt(() => callForHelp())));
  return {
    key: [device],
    make: () => element("div", { className: "call", role: "status" }),
    update: (made) => arrange(made, [
      !isHere && { key: ["device"], make: () => box("last", fill(words.sentFrom, { device })) },
      { key: [state, by, reply], make: () => standing(one) },
      held && { key: [held], make: () => box("reason", held) },
      state === "closed" ? { key: [one.id], make: () => box("buttons", button(words.putAway, () => dismiss(one))) } : isHere && { key: ["buttons"], make: buttons },
    ]),
  };
}

/**
 * @param {HelpCall} one
 * @returns {Part}
 */
function dispatch(one) {
  const { id, from, device, desk_name, since, state, ringing, by, reply, location, revoked, to } = one;
  const path = `v1/help/${id}`;
  const close = () => {
    const note = element("textarea", { id: "closing-note", rows: 2, maxLength: 500, dir: "auto" });
    formSheet(words.closeCall, words.closeCall, () => post(`${path}/close`, note.value), who(from, desk_name, desk_name), field(words.closingWord, note));
  };
  const buttons = () => box("buttons",
    by !== status.name && button(words.takeCall, () => attempt(() => post(`${path}/take`)), state === "taken" ? "plain" : "solid danger"),
    element("a", { className: "plain", href: linkTo(from) }, words.writeToHer), button(words.closeCall, close));
  const waiting = () => box("facts", text("state help", ringing ? words.helpWaits : fill(words.firstDeskRings, { name: to[0], n: number(3) })));
  return {
    key: [device],
    make: () => element("div", { className: "call", role: "alert" }),
    update: (made) => {
      made.classList.toggle("ringing", !!ringing);
      arrange(made, [
        { key: [from, desk_name, briefly(Date.parse(since))], make: () => box("line", who(from, desk_name, desk_name), text("when", briefly(Date.parse(since)))) },
        revoked && { key: ["revoked"], make: () => box("reason", words.personStates.revoked) },
        !!one.text && { key: ["text", one.text], make: () => textBody(one.text ?? "") },
        location && { key: [location], make: () => locationCard(location) },
        { key: [state, ringing, by, reply], make: by ? () => standing(one) : waiting },
        { key: [id, by], make: buttons },
      ]);
    },
  };
}
