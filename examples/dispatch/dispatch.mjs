// Takes a roll call through the local API, and prints each change to its table.
//
//   driftwood run --dir d &
//   node dispatch.mjs d/local/api.sock "Flooding. Are you safe?" amina bilal
//
// Anyone may correct an answer, so it listens until Ctrl-C. It then prints the table, and exits with 0
// only if everyone is safe. The roll call stays open until `driftwood rollcall close`.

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
 * Says all that a row of the table holds. The quotes keep what someone wrote from passing for a line of this program's.
 * @param {any} person
 */
function describe({ name, state, text, location, doubt, reason }) {
  return [
    `${name}: ${state === "help" ? "HELP" : state}`,
    text && JSON.stringify(text),
    location && `at ${location.lat}, ${location.lon}`,
    (doubt || reason) && `(${doubt || reason})`,
  ].filter(Boolean).join(" ");
}

/**
 * Says all that a message holds, since a call for help may be only a place or a voice note.
 * @param {any} message
 */
function describeMessage({ from, team_id, pos, body, location, attachments = [], late, key_changed }) {
  return [
    team_id ? `${from} to ${JSON.stringify(team_id)}:` : `${from}:`,
    body === undefined ? "(no text that can be shown)" : JSON.stringify(body),
    location && `at ${location.lat}, ${location.lon}`,
    attachments.length > 0 && `with ${attachments.length} file(s)`,
    late && "(LATE: written before their last message)",
    key_changed && "(FROM A NEW DEVICE)",
    `(message ${pos} of the inbox)`,
  ].filter(Boolean).join(" ");
}

/** @type {Map<string, any>} each person's row, by name */
const table = new Map();
let id = "";

async function refresh() {
  for await (const person of call("GET", `/v1/rollcalls/${id}/people`)) {
    const before = table.get(person.name);
    if (!before || describe(before) !== describe(person)) console.log(describe(person));
    table.set(person.name, person);
  }
}

async function takeRollCall() {
  for await (const { rollcall, incoming } of call("GET", "/v1/events")) {
    if (!id) {
      // The events have begun, so none can be missed. Repeating this call with the same id would ask nobody twice.
      for await (const started of call("POST", `/v1/rollcalls?id=${randomUUID()}`, { to: names, text })) id = started.id;
      console.log(`Roll call ${id} has started.`);
      await refresh();
    } else if (rollcall?.id === id) {
      await refresh();
    } else if (incoming && incoming.rollcall?.id !== id) {
      // Other mail changes nobody's state, but it may be a call for help.
      console.log(`not an answer: ${describeMessage(incoming)}`);
    }
  }
  throw new Error("the device has stopped, so no more answers are read");
}

/** @param {unknown} [failure] */
function end(failure) {
  if (failure) console.error(String(failure));
  const people = [...table.values()];
  const allSafe = !failure && people.length >= new Set(names).size && people.every(({ state }) => state === "safe");
  process.stdout.write(`The table:\n${people.map((person) => `  ${describe(person)}\n`).join("")}`, () => process.exit(allSafe ? 0 : 1));
}

for (const signal of ["SIGINT", "SIGTERM"]) process.once(signal, () => refresh().then(end, end));
await takeRollCall().catch(end);
