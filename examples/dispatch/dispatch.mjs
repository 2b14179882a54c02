// Alerts a list of people through the local API, and prints all the mail that comes from then on.
//
//   driftwood run --dir d &
//   node dispatch.mjs d/local/api.sock "Evacuate sector 4" amina bilal
//
// Anyone may correct an answer, so it listens until Ctrl-C. It then prints each person's last answer, and
// exits with 0 only if everyone has given one.

import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { request } from "node:http";
import { createInterface } from "node:readline";

const [socketPath, text, ...names] = process.argv.slice(2);
if (names.length === 0) {
  console.error("usage: node dispatch.mjs SOCKET TEXT NAME...");
  process.exit(2);
}

/**
 * Calls the API, and yields each line of the answer.
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @returns {AsyncGenerator<any>}
 */
async function* call(method, path, body) {
  const [response] = await once(request({ socketPath, method, path }).end(JSON.stringify(body)), "response");
  try {
    for await (const line of createInterface({ input: response })) {
      const object = JSON.parse(line);
      if (object.error) throw new Error(object.error);
      yield object;
    }
  } finally {
    response.destroy();
  }
}

/**
 * Says all that a message holds. The quotes keep what a sender wrote from passing for a line of this program's.
 * @param {any} message
 */
function contents({ pos, body, location, attachments = [], late, key_changed }) {
  return [
    body === undefined ? `(no text that can be shown: see message ${pos} of the inbox)` : JSON.stringify(body),
    location && `at ${location.lat}, ${location.lon}`,
    attachments.length > 0 && `with ${attachments.length} file(s) in message ${pos} of the inbox`,
    late && "(LATE: written before their message above)",
    key_changed && "(FROM A NEW DEVICE)",
  ].filter(Boolean).join(" ");
}

/** @type {Map<string, string>} each person's last answer, or none */
const answers = new Map(names.map((name) => [name, ""]));
const silent = () => [...answers.keys()].filter((name) => !answers.get(name));

async function alert() {
  // Repeating this call with the same id would alert nobody twice.
  for await (const { to, state, reason } of call("POST", `/v1/alert?wait=saved&id=${randomUUID()}`, { to: names, body: text })) {
    console.log(`alert to ${to}: ${state}${reason ? ` (${reason})` : ""}`);
  }
}

/**
 * Only a private message from someone who was alerted is an answer. All other mail is printed too, since it may be a call for help.
 * @param {number} after
 */
async function listen(after) {
  for await (const message of call("GET", `/v1/inbox?follow&after=${after}`)) {
    const { from, team_id, late } = message;
    if (team_id || !answers.has(from)) {
      console.log(`not an answer: ${from}${team_id ? ` to ${JSON.stringify(team_id)}` : ""}: ${contents(message)}`);
      continue;
    }
    const isFirst = !answers.get(from);
    if (isFirst || !late) answers.set(from, contents(message));
    console.log(`${from} replied${isFirst ? "" : " AGAIN"}: ${contents(message)}`);
    if (isFirst && silent().length === 0) console.log("Everyone has replied. Corrections are printed until Ctrl-C.");
  }
  throw new Error("the device has stopped, so no more replies are read");
}

/** @param {unknown} [failure] */
function end(failure) {
  if (failure) console.error(String(failure));
  const lines = [...answers].map(([name, answer]) => `  ${name}: ${answer || "NO ANSWER"}\n`);
  process.stdout.write(`Last answers:\n${lines.join("")}`, () => process.exit(failure || silent().length > 0 ? 1 : 0));
}

for (const signal of ["SIGINT", "SIGTERM"]) process.once(signal, () => end());

// Replies are whatever lands in the inbox after its present end. They are read while the alert is still going out.
let after = 0;
for await (const status of call("GET", "/v1/status")) after = status.inbox_pos;
await Promise.all([listen(after), alert()]).catch(end);
