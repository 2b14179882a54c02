// The message field, with what is to go with the text.

import { address, call, conversationPath, mailOf } from "./api.js";
import { arrange, box, element, fileInput, icon, iconButton, text } from "./dom.js";
import { DraftWriter, inTurn, merge } from "./draft.js";
import { author, coordinates, count, duration, fill, gist, size } from "./format.js";
import { shrink } from "./photo.js";
import { placeField } from "./place.js";
import { attempt, choices, formSheet, sheet, toast } from "./sheet.js";
import { status } from "./status.js";
import { recordVoice } from "./voice.js";
import { explain, words } from "./words.js";

/** @import {Conversation, Draft, Message} from "./api.js" */
/** @import {Child, Part} from "./dom.js" */
/** @import {Choice} from "./sheet.js" */
/** @import {Sender, Upload, Written} from "./sender.js" */

/** The choices for the timer, as expires_in takes them. */
const timers = ["300s", "3600s", "86400s", "604800s", "2419200s"];

/** What the device takes in one message. */
const [mostFiles, mostFileBytes] = [16, 100 << 20];

/** @typedef {Upload & {id: string}} Staged */

/** @type {Map<string, Composer>} */
const composers = new Map();

/**
 * A photo that the browser cannot read counts too, so that it is refused and does not go with its location.
 * @param {File} file
 */
const isPhoto = ({ type, name }) => /^image\/(?!gif|svg)/.test(type) || /\.(hei[cf]|avif|jxl|dng)$/i.test(name);

/** Photos are reduced one at a time, since each takes much memory. */
let reducing = Promise.resolve();

/**
 * @param {string} id of a conversation
 * @param {Sender} sender
 */
export function composerFor(id, sender) {
  const composer = composers.get(id) ?? new Composer(id, sender);
  composers.set(id, composer);
  return composer;
}

/** A Composer lasts as long as the page, since only it has a draft's files. */
class Composer {
  #text = element("textarea", { id: "text", rows: 1, dir: "auto", placeholder: words.message, ariaLabel: words.message });
  #extras = element("div", { id: "extras" });
  #photos = fileInput({ id: "photos", accept: "image/*", multiple: true }, (files) => this.attach(files, true));
  #files = fileInput({ id: "files", multiple: true }, (files) => this.attach(files, false));
  view = element("form", { id: "compose" }, this.#extras, box("entry",
    iconButton("plus", words.attach, () => this.#offer()), this.#text,
    element("button", { id: "send", className: "round solid", title: words.send, ariaLabel: words.send }, icon("send"))),
  this.#photos, this.#files);

  /** @type {Staged[]} */
  #uploads = [];
  #location = "";
  #replyTo = "";
  /** How many parts of the draft are in another tab, or went with one. */
  #missing = 0;
  timer = "";
  /** That of a message which was taken back. The device applies the shorter of the two. */
  #ownTimer = "";
  /** Who else has last set or ended the conversation's timer. */
  #timerBy = "";
  #isTeam = false;
  /** @type {"none" | "some" | "deleted"} the conversation's mail, when it was last read */
  #mail = "none";
  /** Whether the user was shown the conversation's new key, or a team's lack of protection, before she began this message. */
  #wasWarned = false;
  /** @type {{shown: () => Message[], sent: () => void}} */
  #pane = { shown: () => [], sent: () => {} };

  /**
   * @param {string} id
   * @param {Sender} sender
   */
  constructor(id, sender) {
    this.id = id;
    this.sender = sender;
    this.draft = new DraftWriter(id, (theirs, base) => this.#adopt(theirs, base));
    addEventListener("beforeunload", (event) => {
      if (this.#held || this.draft.isAtRisk(!!sender.stalled)) event.preventDefault();
    });
    this.view.onsubmit = (event) => {
      event.preventDefault();
      this.#submit();
    };
    this.#text.oninput = () => this.#edited();
    this.#text.onblur = () => this.draft.flush();
    this.#text.onkeydown = (event) => {
      // A touch keyboard has no Shift+Enter, so there Enter starts a new line.
      if (event.key !== "Enter" || event.shiftKey || event.isComposing || matchMedia("(pointer: coarse)").matches) return;
      event.preventDefault();
      this.#submit();
    };
    this.#text.onpaste = (event) => {
      if (!event.clipboardData?.files.length || event.clipboardData.types.includes("text/plain")) return;
      event.preventDefault();
      this.attach([...event.clipboardData.files]);
    };
  }

  /** @param {{shown: () => Message[], sent: () => void}} pane */
  open(pane) {
    this.#pane = pane;
    this.draw();
  }

  /** @param {Conversation} conversation as the page now shows it */
  follow(conversation) {
    const isWarning = conversation.team ? !conversation.protected.sending : conversation.key_changed;
    this.#wasWarned = isWarning && (this.#wasWarned || (!this.#typed && !this.#held));
    const isDeleted = this.#mail === "some" && !conversation.order;
    this.#mail = conversation.last ? "some" : isDeleted ? "deleted" : "none";
    this.timer = conversation.timer ?? "";
    this.#timerBy = conversation.timer_by === status.address ? "" : (conversation.timer_by ?? "");
    this.#isTeam = !!conversation.team;
  }

  /**
   * Resolves once the device has the message as a draft, if it can keep one so long.
   * @param {Written} refused goes ahead of whatever has been typed since
   * @param {number} lostFiles
   */
  async takeBack({ body, files, location = "", reply_to = "", expires_in = "" }, lostFiles) {
    const usable = files.filter(({ failure }) => !failure);
    this.#text.value = [body, this.#typed].filter(Boolean).join("\n");
    this.#uploads.push(...usable.map((upload) => Object.assign(upload, { id: crypto.randomUUID() })));
    this.#missing += lostFiles + files.length - usable.length;
    this.#location ||= location;
    this.#replyTo ||= reply_to;
    if (shortest(expires_in, this.timer) !== this.timer) this.#ownTimer = shortest(expires_in, this.#ownTimer);
    this.#edited();
    this.focus();
    await this.draft.save();
  }

  /** Follows the deletion of the conversation. */
  forget() {
    this.clear();
    this.sender.forgetFailed(this.id);
  }

  clear() {
    this.#empty();
    this.#edited();
  }

  #empty() {
    this.#text.value = this.#location = this.#replyTo = this.#ownTimer = "";
    this.#uploads = [];
    this.#missing = 0;
  }

  focus() {
    this.#text.focus();
  }

  /**
   * @param {Draft | undefined} theirs as the device has it, perhaps from another tab
   * @param {string} [base] the text that this tab has changed meanwhile, if it has
   */
  #adopt(theirs, base) {
    const { body = "", reply_to = "", unkept = 0 } = theirs ?? {};
    const isChanged = base !== undefined;
    // Another tab cannot have sent what only this one holds, so that goes only with the whole conversation.
    if (!theirs && !isChanged && this.#mail === "deleted") this.#empty();
    const typed = isChanged ? merge(base, this.#typed, body) : body;
    if (this.#typed !== typed) {
      this.#text.value = typed;
      this.#wasWarned &&= !typed; // nothing says what she had been shown when she wrote that
    }
    this.#replyTo = (isChanged && this.#replyTo) || reply_to;
    this.#missing = Math.max(unkept - this.#held, isChanged ? this.#missing : 0);
    if (isChanged) this.#edited();
  }

  /** @param {Message} message */
  reply(message) {
    this.#replyTo = mailOf(message).id;
    this.#edited();
    this.focus();
  }

  /**
   * @param {File[]} files
   * @param {boolean} [asPhotos] by default, those that are. With false, the files go byte for byte
   */
  attach(files, asPhotos) {
    const tooLarge = files.find((file) => file.size > mostFileBytes && !(asPhotos ?? isPhoto(file)));
    if (tooLarge) return toast(fill(words.fileTooLarge, { name: tooLarge.name, n: mostFileBytes >> 20 }));
    for (const file of files) {
      /** @type {Staged} */
      const upload = { file, id: crypto.randomUUID(), original: asPhotos === false };
      if (asPhotos ?? isPhoto(file)) upload.ready = reducing = reducing.then(() => this.#reduce(upload));
      this.#uploads.push(upload);
    }
    if (this.#uploads.length > mostFiles) toast(fill(words.tooManyFiles, { n: mostFiles }));
    this.#missing = Math.max(this.#missing - files.length, 0);
    this.#edited();
  }

  /** @param {Staged} upload which may be sent, and leave the composer, meanwhile */
  async #reduce(upload) {
    try {
      Object.assign(upload, await shrink(upload.file));
      this.draw();
    } catch (error) {
      upload.failure = explain(error);
      toast(upload.failure);
      if (this.#uploads.includes(upload)) this.#drop(upload.id);
    }
  }

  /** @param {string} id */
  #drop(id) {
    this.#uploads = this.#uploads.filter((upload) => upload.id !== id);
    this.#edited();
  }

  /** @param {string} timer or none, to turn it off */
  #setTimer(timer) {
    this.timer = timer; // for a message that is sent before the device has answered
    this.#timerBy = "";
    attempt(() => inTurn(() => call(address(`${conversationPath(this.id)}/timer`, { expires_in: timer }), { method: "PUT" })));
  }

  get #place() {
    const [lat, lon] = this.#location.split(",").map(Number);
    return `\u2066${coordinates({ lat, lon })}\u2069`;
  }

  get #typed() {
    return this.#text.value.trim() ? this.#text.value : "";
  }

  /** How many parts of the draft only this tab has. */
  get #held() {
    return this.#uploads.length + Number(!!this.#location) + Number(!!this.#ownTimer);
  }

  #edited() {
    this.#record();
    this.draw();
  }

  #record() {
    this.draft.edit({ body: this.#typed, reply_to: this.#replyTo, unkept: this.#held + this.#missing });
  }

  #submit() {
    const body = this.#typed;
    if (this.#missing) return toast(count(words.missing, this.#missing));
    if (this.#uploads.length > mostFiles) return toast(fill(words.tooManyFiles, { n: mostFiles }));
    if (!body && !this.#uploads.length && !this.#location) return;
    // What this tab holds makes it another message than the one that other tabs see.
    if (this.#held || !this.draft.idOf(body)) this.#record();
    this.sender.add({
      to: this.id, body, files: this.#uploads, location: this.#location, reply_to: this.#replyTo, expires_in: shortest(this.timer, this.#ownTimer),
      wasWarned: this.#wasWarned, id: this.draft.idOf(body), drafts: this.draft.handOver(),
    });
    this.#empty();
    this.draw();
    this.#pane.sent();
    this.focus();
  }

  #offer() {
    sheet(words.attach, choices(
      ["photo", words.photo, () => this.#photos.click()],
      ["voice", words.voiceNote, () => attempt(() => recordVoice((note) => this.attach([note], false)))],
      ["file", words.fileAsItIs, () => this.#files.click()],
      ["location", words.location, () => this.#askLocation()],
      ["timer", words.timer, () => this.askTimer()],
    ));
  }

  askTimer() {
    const choice = (/** @type {string} */ timer) => /** @type {Choice} */ (
      [timer === this.timer ? "saved" : "timer", timer ? duration(timer) : words.timerOff, () => this.#setTimer(timer)]
    );
    const note = [this.#isTeam ? words.teamTimerNote : words.timerNote, this.#timerBy && fill(words.timerBy, { name: this.#timerBy })];
    sheet(words.timer, element("p", { className: "hint" }, note.join(" ")), choices(...["", ...timers].map(choice)));
  }

  #askLocation() {
    const place = placeField(true);
    const take = async () => {
      await place.sought();
      const read = await place.read();
      if (!dialog.open) return;
      if (!this.#location) this.#missing = Math.max(this.#missing - 1, 0);
      this.#location = read;
      this.#edited();
    };
    const { dialog } = formSheet(words.location, words.attach, take, ...place.parts);
  }

  draw() {
    const answered = this.#pane.shown().find((message) => mailOf(message).id === this.#replyTo);
    const replying = answered ? fill(words.replying, { name: author(answered) }) : words.replyingEarlier;
    const editing = (/** @type {() => unknown} */ change) => () => {
      change();
      this.#edited();
    };
    arrange(this.#extras, [
      this.timer && this.#chip(["timer", this.timer], () => this.#setTimer(""), () => icon("timer"), fill(words.timerSet, { duration: duration(this.timer) })),
      !this.timer && !this.#isTeam && this.#timerBy && this.#chip(["ended"], () => this.#setTimer(""), () => icon("timer"), fill(words.timerEnded, { name: this.#timerBy })),
      this.#ownTimer && this.#chip(["own", this.#ownTimer], editing(() => (this.#ownTimer = "")), () => icon("timer"), fill(words.timerSet, { duration: duration(this.#ownTimer) })),
      this.#replyTo && this.#chip(["reply", this.#replyTo, replying, answered?.rollcall], editing(() => (this.#replyTo = "")), () => icon("reply"), replying, answered && gist(answered)),
      this.#location && this.#chip(["location", this.#location], editing(() => (this.#location = "")), () => icon("location"), words.location, this.#place),
      this.#missing > 0 && this.#chip(["missing", this.#missing], editing(() => (this.#missing = 0)), () => icon("file"), count(words.missing, this.#missing), words.missingNote),
      ...this.#uploads.map(({ id, file, preview }) => this.#chip(
        [id, file.size, preview ?? ""], () => this.#drop(id),
        () => (preview ? thumbnail(file) : icon("file")), file.name, size(file.size),
      )),
    ]);
  }

  /**
   * @param {unknown[]} key
   * @param {() => unknown} drop
   * @param {() => Child} symbol
   * @param {string} title
   * @param {string} [detail]
   * @returns {Part}
   */
  #chip(key, drop, symbol, title, detail) {
    const remove = () => {
      drop();
      this.draw();
    };
    return { key, make: () => box("chip", symbol(), box("lines", text("who", title), detail && text("last", detail)), iconButton("close", words.remove, remove)) };
  }
}

/** @param {string[]} some timers, of which the empty ones are off */
const shortest = (...some) => some.filter(Boolean).toSorted((a, b) => parseInt(a) - parseInt(b))[0] ?? "";

/** @param {File} file */
function thumbnail(file) {
  const src = URL.createObjectURL(file);
  return element("img", { src, alt: words.photo, onload: () => URL.revokeObjectURL(src) });
}
