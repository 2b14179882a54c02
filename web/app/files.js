// The device's one file in the browser's private file system (OPFS), and the file system that Go sees inside it.

import { findVolume, openFolder } from "./folder.js";

/** @import {Ending} from "./endings.js" */
/** @typedef {(bytes: Uint8Array, where: {at: number}) => number} Transfer */
/** @typedef {{getSize(): number, read: Transfer, write: Transfer, truncate(size: number): void, flush(): void}} Handle a FileSystemSyncAccessHandle */
/** @typedef {{handle: Handle, quotaLeft: () => number, isThere: () => Promise<boolean>}} Volume */
/** @typedef {(call: string, ...args: unknown[]) => [string | null, any]} Serve returns an errno's name, and a result */

/** How often an idle device looks for its volume and its quota. */
const lookMs = 5000;
/** The worker of a window that has just given way may still have the file for a moment. */
const [retryMs, retries] = [100, 100];

/** @param {unknown} error */
const nameOf = (error) => (error instanceof DOMException ? error.name : "");

/** @param {any} file a FileSystemFileHandle, as a worker has it */
async function takeFile(file) {
  for (let tries = 0; ; tries++) {
    try {
      /** @type {Handle} */
      const handle = await file.createSyncAccessHandle();
      if (typeof handle.getSize() !== "number") throw new TypeError("its files cannot be flushed at once");
      return handle;
    } catch (error) {
      if (tries === retries || nameOf(error) !== "NoModificationAllowedError") throw error;
      await new Promise((wake) => setTimeout(wake, retryMs));
    }
  }
}

/**
 * Returns nothing if it has called end. There is no other store to fall back on, since mail is confirmed only from a disk.
 * @param {(ending: Ending, cause: unknown) => void} end
 * @returns {Promise<Volume | undefined>}
 */
export async function openVolume(end) {
  /** @type {FileSystemDirectoryHandle} */
  let folder;
  /** @type {Handle} */
  let handle;
  /** @type {FileSystemFileHandle} */
  let file;
  try {
    folder = await openFolder();
    // Each volume has a name of its own, since Chromium keeps that of an evicted one locked.
    file = (await findVolume(folder)) ?? (await folder.getFileHandle(`volume-${crypto.randomUUID()}`, { create: true }));
    handle = await takeFile(file);
  } catch (error) {
    /** @type {Record<string, Ending>} */
    const endings = { "": "unfit", SecurityError: "unfit", NotSupportedError: "unfit", NoModificationAllowedError: "held", QuotaExceededError: "full" };
    return void end(endings[nameOf(error)] ?? "failed", error);
  }

  // An open handle outlives an eviction, and the device would confirm mail into a file that is gone.
  const isThere = () => folder.getFileHandle(file.name).then(() => true, (error) => {
    end(nameOf(error) === "NotFoundError" ? "evicted" : "failed", error);
    return false;
  });

  // This is only a hint: some browsers overstate it, and a write can be refused all the same.
  let left = 2 ** 30;
  const askQuota = () => navigator.storage.estimate?.().then(({ quota = Infinity, usage = 0 }) => (left = Math.min(Math.max(quota - usage, 0), 2 ** 40)), () => {});
  await askQuota();
  setInterval(() => [isThere(), askQuota()], lookMs);
  return { handle, isThere, quotaLeft: () => left };
}

/**
 * Makes the calls that web/device/medium.go imports.
 * @param {Volume} volume
 * @param {() => ArrayBuffer} memory the program's, which is another after it has grown
 */
export function mediumCalls({ handle, quotaLeft }, memory) {
  const [quotaExceeded, otherFailure] = [-1, -2];
  let failure = "";
  const guard = (/** @type {(...args: number[]) => number | void} */ call) => (/** @type {number[]} */ ...args) => {
    try {
      return call(...args) ?? 0;
    } catch (error) {
      failure = String(error);
      return nameOf(error) === "QuotaExceededError" ? quotaExceeded : otherFailure;
    }
  };
  const view = (/** @type {number} */ address, /** @type {number} */ length) => new Uint8Array(memory(), address >>> 0, length);
  const medium = {
    size: guard(() => handle.getSize()),
    read: guard((address, length, at) => handle.read(view(address, length), { at })),
    write: guard((address, length, at) => handle.write(view(address, length), { at })),
    truncate: guard((size) => handle.truncate(size)),
    flush: guard(() => handle.flush()),
    quotaLeft,
  };
  return { medium, lastFailure: () => failure };
}

/** @param {[number, number, boolean]} info */
const asStats = ([id, size, isFolder]) => ({
  dev: 1, ino: id, mode: isFolder ? 0o40700 : 0o100600, nlink: 1, uid: 0, gid: 0, rdev: 0,
  size, blksize: 4096, blocks: Math.ceil(size / 512), atimeMs: 0, mtimeMs: 0, ctimeMs: 0, isDirectory: () => isFolder,
});

/** All that package syscall may call. The device refuses those that it has no use for. */
const calls = ["chmod", "chown", "close", "fchmod", "fchown", "fstat", "fsync", "ftruncate", "link", "lstat", "mkdir", "open", "read",
  "readdir", "readlink", "rename", "rmdir", "stat", "symlink", "truncate", "unlink", "utimes", "write"];

/**
 * Makes the object that Go's package os calls. Each call goes back into the device, which has the volume's logic.
 * @param {Volume} volume
 */
export function fileSystem(volume) {
  /** @type {Serve} */
  let serve;
  let printed = "";
  const writeSync = (/** @type {number} */ _fd, /** @type {Uint8Array} */ bytes) => {
    const text = new TextDecoder().decode(bytes);
    console.log(text);
    printed = (printed + text).slice(-200_000);
    return bytes.length;
  };
  const answer = async (/** @type {string} */ call, /** @type {any[]} */ args) => {
    const done = args.pop();
    await undefined; // Go must have left off, or each of its goroutines would deepen the stack
    const [code, result] = call === "write" && args[0] <= 2 ? [null, writeSync(args[0], args[1])] : serve(call, ...args);
    if (call === "fsync" && !(await volume.isThere())) return; // unanswered, so nothing is confirmed
    if (code) done({ code });
    else done(null, call.endsWith("stat") ? asStats(result) : result);
  };
  const fs = {
    constants: { O_WRONLY: 1, O_RDWR: 2, O_CREAT: 0o100, O_EXCL: 0o200, O_TRUNC: 0o1000, O_APPEND: 0o2000, O_DIRECTORY: 0o20000 },
    writeSync,
    ...Object.fromEntries(calls.map((call) => [call, (/** @type {any[]} */ ...args) => void answer(call, args)])),
  };
  return { fs, connect: (/** @type {Serve} */ given) => (serve = given), lastWords: () => printed.match(/^(panic|fatal error): .*/m)?.[0] };
}
