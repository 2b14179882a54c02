// The help button, how far its call has come, and on a dispatcher's device everyone's calls. They stay above the rest of the page.

import { address, call, post, Refusal } from "./api.js";
import { locationCard, textBody } from "./content.js";
import { arrange, box, button, element, text } from "./dom.js";
import { briefly, clock, fill, moment, number } from "./format.js";
import { isLocked } from "./lock.js";
import { who } from "./names.js";
import { urgencyWatch } from "./notify.js";
import { paced, sleep } from "./pace.js";
import { placeField } from "./place.js";
import { nameReaders, readersLine } from "./readers.js";
import { linkTo } from "./route.js";
import { attempt, field, formSheet, toast } from "./sheet.js";
import { status } from "./status.js";
import { words } from "./words.js";

/** @import {HelpCall} from "./api.js" */
/** @import {Part} from "./dom.js" */

const [ringMs, retryMs] = [3000, 1000];
/** Each touch on "Show more" adds so many. */
const pageSize = 20;
/** A dispatcher is shown only the latest few of the calls that others have closed. */
const mostClosed = 3;

/** @param {HelpCall} one */
const isOpen = ({ state }) => state !== "closed";

/**
 * @param {HelpCall[]} calls
 * @param {"updated" | "at"} time
 */
const latestFirst = (calls, time) => calls.toSorted((a, b) => Date.parse(b[time] ?? "") - Date.parse(a[time] ?? ""));

export class HelpCalls {
  view = element("aside", { id: "help", ariaLabel: words.helpCalls });
  /** @type {HelpCall[]} */
  #all = [];
  #limit = pageSize;
  /** Off shift. It ends with the tab, so that nobody inherits it. */
  #isMuted = false;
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
    for (const touch of ["click", "keyup"]) addEventListener(touch, () => this.draw(), { once: true });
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
    const [open, closed] = [this.#all.filter(isOpen), latestFirst(this.#all.filter((one) => !isOpen(one) && !one.put_away), "at")];
    // A person may call from several devices, and is still one person.
    const people = [...new Set(open.map(({ from }) => from))].map((name) => open.filter(({ from }) => from === name));
    const cards = status.on_duty
      ? [...people.slice(0, this.#limit).map(dispatch), ...closed.slice(0, mostClosed).map(closedCall)]
      : (open.length ? latestFirst(open, "updated") : closed).slice(0, 1).map(ownCall);
    arrange(this.view, [
      ...cards,
      open.length > this.#limit && { key: [], make: () => button(words.showMore, () => [(this.#limit += pageSize), this.refresh()]) },
      !!status.duty && !open.length && { key: ["button"], make: () => box("bar", button(words.callForHelp, () => ask(words.callForHelp), "solid danger")) },
      !!status.on_duty && { key: ["shift", this.#isMuted], make: () => this.#shift() },
      !!status.on_duty && navigator.userActivation?.hasBeenActive === false && { key: ["silent"], make: () => box("bar reason", words.silentUntilTouched) },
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
  const readers = readersLine();
  const isFirst = title === words.callForHelp;
  const send = async () => {
    const sought = place.sought();
    if (isFirst || note.value.trim() || place.typed()) {
      // A place that cannot be read as one goes as words, so that it never holds back her call.
      await place.read().then((location) => callForHelp(note.value, location), () => callForHelp(`${note.value}\n${place.typed()}`));
    }
    if (sought) followWithPosition(sought);
  };
  const { dialog } = formSheet(title, isFirst ? words.callNow : words.send, send, field(words.whatHappened, note), ...place.parts, readers);
  nameReaders(dialog, readers);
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

/** @param {HelpCall} one */
const putAway = ({ id }) => ({ key: [id], make: () => box("buttons", button(words.putAway, () => attempt(() => post(`v1/help/${id}/put-away`)))) });

/**
 * Until a dispatcher has taken it, it must not look as if somebody knows.
 * @param {HelpCall} one
 * @returns {Part}
 */
function ownCall(one) {
  const { id, device, state, by, reply, hindrance, to } = one;
  const isHere = device === status.name;
  const held = hindrance ? words.helpHindrances[hindrance] : !by && (state === "not_sent" || (isHere && !status.connected.length)) && words.useRadio;
  const withheld = one.withheld?.filter((name) => status.duty?.includes(name)).join(", ");
  const buttons = () => (to.length
    ? box("buttons", button(words.addDetails, () => ask(words.addDetails)), button(words.callAgain, () => attempt(() => callForHelp())))
    : box("buttons", button(words.cancel, () => attempt(() => post(`v1/help/${id}/close`)))));
  return {
    key: [device],
    make: () => element("div", { className: "call", role: "status" }),
    update: (made) => arrange(made, [
      !isHere && { key: ["device"], make: () => box("last", fill(words.sentFrom, { device })) },
      { key: [state, by, reply], make: () => standing(one) },
      held && { key: [held], make: () => box("reason", held) },
      withheld && { key: ["withheld", withheld], make: () => box("reason", fill(words.ringsWithoutWords, { name: withheld })) },
      isOpen(one) ? (isHere || !!status.duty) && { key: ["buttons", to, one.withheld, !to.length && id], make: buttons } : putAway(one),
    ]),
  };
}

/**
 * Says who has called, and when.
 * @param {HelpCall} one
 * @returns {Part}
 */
function caller({ from, desk_name, since }) {
  const when = whenOf(since);
  return { key: [from, desk_name, when], make: () => box("line", who(from, desk_name, desk_name), text("when", when)) };
}

/** @param {string} time */
function whenOf(time) {
  const at = Date.parse(time);
  return briefly(at) === clock(at) ? clock(at) : moment(at);
}

/**
 * Has all that she has said from one device.
 * @param {HelpCall} one
 * @returns {(Part | false | undefined)[]}
 */
function story(one) {
  const { device, location, since, updated } = one;
  return [
    one.revoked && { key: [device, "revoked"], make: () => box("reason", words.personStates.revoked) },
    !!one.text && { key: [device, "text", one.text], make: () => textBody(one.text ?? "") },
    location && { key: [device, location], make: () => locationCard(location) },
    !!one.withheld && { key: [device, "withheld"], make: () => box("reason", words.wordsWithheld) },
    whenOf(updated) !== whenOf(since) && { key: [device, whenOf(updated)], make: () => box("last", fill(words.lastAdded, { when: whenOf(updated) })) },
  ];
}

/**
 * @param {HelpCall} one
 * @returns {Part}
 */
function closedCall(one) {
  return {
    key: ["closed", one.device],
    make: () => element("div", { className: "call closed", role: "status" }),
    update: (made) => arrange(made, [caller(one), { key: [one.by, one.reply], make: () => standing(one) }, putAway(one)]),
  };
}

/**
 * Opens the form that closes a person's calls. If she adds to one meanwhile, it shows that, keeps the word, and takes another touch.
 * @param {HelpCall[]} calls
 */
function askToClose(calls) {
  const [note, news] = [element("textarea", { id: "closing-note", rows: 2, maxLength: 500, dir: "auto" }), element("div", { id: "closing-news" })];
  const { from, desk_name } = calls[0];
  const close = async () => {
    try {
      // Her conversation needs the word only once.
      for (const one of calls) await post(`v1/help/${one.id}/close`, one === calls.at(-1) ? note.value : "");
    } catch (error) {
      if (error instanceof Refusal && error.code === "help_changed") {
        calls = /** @type {HelpCall[]} */ (await call("v1/help")).filter((one) => one.from === from && isOpen(one));
        arrange(news, calls.flatMap(story));
      }
      throw error;
    }
  };
  formSheet(words.closeCall, words.closeCall, close, who(from, desk_name, desk_name), news, field(words.closingWord, note));
}

/**
 * @param {HelpCall[]} calls the open ones of one person, with the most urgent first
 * @returns {Part}
 */
function dispatch(calls) {
  const { from, state, ringing, by, reply, to } = calls[0];
  const inTurn = calls.toSorted((a, b) => Date.parse(a.since) - Date.parse(b.since));
  const untaken = calls.filter((one) => one.by !== status.name);
  const take = () => attempt(() => Promise.all(untaken.map(({ id }) => post(`v1/help/${id}/take`))));
  const buttons = () => box("buttons",
    untaken.length > 0 && button(words.takeCall, take, state === "taken" ? "plain" : "solid danger"),
    element("a", { className: "plain", href: linkTo(from) }, words.writeToHer), button(words.closeCall, () => askToClose(inTurn)));
  const waiting = () => box("facts", text("state help", ringing ? words.helpWaits : fill(words.firstDeskRings, { name: to[0], n: number(3) })));
  return {
    key: [from],
    make: () => element("div", { className: "call", role: "alert" }),
    update: (made) => {
      made.classList.toggle("ringing", !!ringing);
      arrange(made, [
        caller(inTurn[0]),
        ...inTurn.flatMap(story),
        { key: [state, ringing, by, reply], make: by ? () => standing(calls[0]) : waiting },
        { key: calls.map((one) => [one.id, one.by]), make: buttons },
      ]);
    },
  };
}
