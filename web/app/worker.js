// Runs the device (web/device), and gives it what it needs of the browser.

/** @import {Ending} from "./endings.js" */
/** @import {Call, Part, Report} from "./engine.js" */
/** @import {Serve} from "./files.js" */

/** @type {any} The type checker knows a window's globals, and neither a worker's nor Go's. */
const scope = globalThis;

/** @param {Report} message */
const report = (message) => scope.postMessage(message);

/**
 * @param {Ending} ending
 * @param {unknown} cause
 */
function end(ending, cause) {
  report({ ending, cause: String(cause) });
  close();
}

/**
 * A page without HTTPS is on the user's own machine, and so are its relays.
 * @param {string} address a relay's HOST:PORT, or a bridge's whole URL
 * @param {(event: string, data?: Uint8Array) => void} hear
 */
function openSocket(address, hear) {
  const socket = new WebSocket(address.startsWith("wss://") ? address : `${location.protocol === "http:" ? "ws" : "wss"}://${address}/`);
  socket.binaryType = "arraybuffer";
  socket.onopen = () => hear("open");
  socket.onmessage = ({ data }) => typeof data !== "string" && hear("data", new Uint8Array(data));
  socket.onclose = () => hear("close");
  return socket;
}

/** @param {WebSocket} socket */
function closeSocket(socket) {
  socket.onopen = socket.onmessage = socket.onclose = null;
  socket.close();
}

/**
 * Returns a function that gives up. The status is 0 if there is no whole answer within the limit.
 * @param {string} url
 * @param {number} limit in bytes
 * @param {(status: number, body: Uint8Array) => void} done
 */
function fetchFile(url, limit, done) {
  const giveUp = new AbortController();
  const get = async () => {
    const { status, body } = await fetch(url, { cache: "no-store", credentials: "omit", referrerPolicy: "no-referrer", signal: giveUp.signal });
    let size = 0;
    const capped = new TransformStream({ transform: (part, out) => ((size += part.length) > limit ? out.error() : out.enqueue(part)) });
    return { status, body: await new Response(body?.pipeThrough(capped)).arrayBuffer() };
  };
  get().catch(() => ({ status: 0, body: new ArrayBuffer(0) })).then(({ status, body }) => done(status, new Uint8Array(body)));
  return () => giveUp.abort();
}

/**
 * @param {Blob} blob
 * @param {number} from
 * @param {number} to
 */
const readBlob = (blob, from, to) => new Uint8Array(new scope.FileReaderSync().readAsArrayBuffer(blob.slice(from, to)));

/**
 * @param {Uint8Array} passphrase
 * @param {Uint8Array} salt
 * @param {number} passes
 * @param {number} kib
 * @param {(result: Uint8Array) => void} tell
 */
function stretch(passphrase, salt, passes, kib, tell) {
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = ({ data }) => [port1.close(), tell(data)];
  scope.postMessage({ job: { passphrase, salt: [...salt], passes, kib } }, [port2]);
}

/** @param {(call: Call, tell: (part: Part) => void) => () => void} serveCall returns a function that hangs up */
function takeCalls(serveCall) {
  /** @type {Map<number, (() => void) | undefined>} */
  const hangUps = new Map();
  onmessage = (/** @type {MessageEvent<{id: number, call?: Call}>} */ { data: { id, call } }) => {
    if (!call) return hangUps.get(id)?.();
    hangUps.set(id, undefined);
    const hangUp = serveCall(call, (part) => {
      if (part.last) hangUps.delete(id);
      report({ id, ...part });
    });
    if (hangUps.has(id)) hangUps.set(id, hangUp);
  };
}

/** @param {string} name of one of the app's files */
async function fetchOwn(name) {
  const response = await fetch(name);
  if (!response.ok) throw new Error(`${name} is missing`);
  return response;
}

/** Chromium would keep two copies of a program that it has compiled as a stream. */
async function compile() {
  const code = await (await fetchOwn("device.wasm")).arrayBuffer();
  const compiling = WebAssembly.compile(code);
  code.transfer(0); // frees it at once
  return compiling;
}

/**
 * The program's data comes apart from its code (see web/relink), and goes into its memory with no other whole copy.
 * @param {ArrayBuffer} memory
 * @param {Response} data
 */
async function fillMemory(memory, { body }) {
  const [reader, bytes] = [body?.getReader(), new Uint8Array(memory)];
  for (let at = 0, part; (part = (await reader?.read())?.value); at += part.length) bytes.set(part, at);
}

async function run() {
  const turn = new Promise((resolve) => (onmessage = resolve)); // until then another window may have the device
  const [compiling, data, runtime] = [compile(), fetchOwn("device.data"), import(String("./wasm_exec.js"))]; // the build adds Go's runtime
  const { fileSystem, mediumCalls, openVolume } = await import("./files.js"); // only now, since the program takes longer
  await turn;
  const volume = await openVolume(end);
  if (!volume) return;
  const isNew = volume.handle.getSize() === 0;
  const files = fileSystem(volume);
  const memory = () => /** @type {WebAssembly.Memory} */ (instance.exports.mem).buffer;
  const { medium, lastFailure } = mediumCalls(volume, memory);
  scope.browser = {
    lastFailure, end, openSocket, closeSocket, fetchFile, readBlob, stretch,
    whenThere: (/** @type {() => void} */ tell) => void volume.isThere().then((is) => is && tell()),
    ready(/** @type {Serve} */ serveFiles, /** @type {Parameters<typeof takeCalls>[0]} */ serveCall) {
      files.connect(serveFiles);
      takeCalls(serveCall);
      report({ isNew });
    },
  };
  await runtime;
  scope.fs = files.fs;
  const go = new scope.Go();
  const instance = await WebAssembly.instantiate(await compiling, { ...go.importObject, medium });
  await fillMemory(memory(), await data);
  await go.run(instance);
  throw new Error(files.lastWords() || "the device's program has ended");
}

onunhandledrejection = ({ reason }) => end("failed", reason);
run();
