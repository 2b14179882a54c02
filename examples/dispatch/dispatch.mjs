// Alerts a list of people through the local API, and prints their replies as they come.
//
//   driftwood run --dir d &
//   node dispatch.mjs d/local/api.sock "Evacuate sector 4" amina bilal
//
// It ends once all who could be alerted have replied.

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

// Replies are whatever lands in the inbox after its present end.
let after = 0;
for await (const status of call("GET", "/v1/status")) after = status.inbox_pos;

// Repeating this call with the same id would alert nobody twice.
const awaited = new Set();
for await (const { to, state, reason } of call("POST", `/v1/alert?wait=saved&id=${randomUUID()}`, { to: names, body: text })) {
  console.log(`${to}: ${state}${reason ? ` (${reason})` : ""}`);
  if (state === "refused") process.exitCode = 1;
  else awaited.add(to);
}

if (awaited.size > 0) {
  for await (const { from, body } of call("GET", `/v1/inbox?follow&after=${after}`)) {
    if (awaited.delete(from)) console.log(`${from} replied: ${JSON.stringify(body ?? "(not text)")}`);
    if (awaited.size === 0) break;
  }
}
