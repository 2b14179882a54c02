// A worker that stretches one passphrase with Argon2id, and ends. WebAssembly's memory never shrinks, so the device's own would keep all that this takes.

/** @type {any} */
const scope = globalThis;
const library = import(String("./hash-wasm/argon2.umd.min.js")); // which is not ours to check

onmessage = async (/** @type {MessageEvent<import("./stretching.js").Job>} */ { data: { passphrase, salt, passes, kib } }) => {
  await library;
  scope.postMessage(await scope.hashwasm.argon2id({
    password: passphrase, salt: Uint8Array.from(salt), iterations: passes, memorySize: kib, parallelism: 1, hashLength: 32, outputType: "binary",
  }));
};
onunhandledrejection = ({ reason }) => reportError(reason);
