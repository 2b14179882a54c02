// Serves the app from a cache, and lets into that only a release that the network's root has signed for this site,
// and whose number is higher than any before. The browser checks nothing of this file, so the console watches it.

const worker = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (self));

// Package site fills these in.
const rootKey = "ROOT_KEY";
const installer = "INSTALLER";

/** @typedef {{name: string, size: number, hash: string}} ListedFile */
/** @typedef {{number: number, files: ListedFile[]}} Release */
/** @typedef {{running?: Release, newest?: Release}} Releases The newest has been downloaded whole. */

const mostListBytes = 256 << 10;
const longestSilence = 90_000;

// Without HTTPS the site is on the user's own machine, and so are its relays.
const plain = location.protocol === "http:" ? " ws: http:" : "";
const guards = {
  "Content-Security-Policy": `default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; connect-src 'self' blob: wss: https:${plain}; ` +
    "img-src 'self' data: blob:; media-src 'self' blob:; object-src 'none'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
  "Cross-Origin-Opener-Policy": "same-origin",
  "Referrer-Policy": "no-referrer",
  "X-Content-Type-Options": "nosniff",
};
/** @type {Record<string, string>} */
const types = {
  ".css": "text/css", ".html": "text/html", ".js": "text/javascript", ".json": "application/json", ".png": "image/png",
  ".svg": "image/svg+xml", ".txt": "text/plain; charset=utf-8", ".wasm": "application/wasm", ".webmanifest": "application/manifest+json",
};

/** A Refusal says that the site answered, with something that the app does not take. */
class Refusal extends Error {}

// ---- What is stored

/**
 * Reads the releases, and changes them in the same transaction. They are in IndexedDB, since a cache is never
 * flushed, and a power cut must not make an older release acceptable.
 * @param {(held: Releases) => Releases} [change]
 * @returns {Promise<Releases>}
 */
function releases(change) {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open("releases");
    opening.onupgradeneeded = () => opening.result.createObjectStore("releases");
    opening.onerror = () => reject(opening.error);
    opening.onsuccess = () => {
      const transaction = opening.result.transaction("releases", change ? "readwrite" : "readonly", { durability: "strict" });
      const store = transaction.objectStore("releases");
      const reading = store.get("held");
      /** @type {Releases} */
      let held;
      reading.onsuccess = () => {
        held = reading.result ?? {};
        if (change) store.put((held = change(held)), "held");
      };
      transaction.oncomplete = () => resolve(held);
      transaction.onabort = () => reject(transaction.error);
      opening.result.close();
    };
  });
}

/** @param {ListedFile} file */
const ending = (file) => file.name.slice(file.name.lastIndexOf("."));

/** Both the site and the cache keep a file under its hash, so an update fetches only what has changed. @param {ListedFile} file */
const address = (file) => `${location.origin}/files/${file.hash}${ending(file)}`;

/** @param {ListedFile} file */
const cached = (file) => caches.match(address(file), { cacheName: "files" });

/** @param {ListedFile} file @param {ArrayBuffer} body */
async function isSigned(file, body) {
  const hash = new Uint8Array(await crypto.subtle.digest("SHA-256", body));
  return Array.from(hash, (byte) => byte.toString(16).padStart(2, "0")).join("") === file.hash;
}

/** Returns the files that the cache lacks. @param {Release} release */
async function missing(release) {
  const held = new Set((await (await caches.open("files")).keys()).map(({ url }) => url));
  return release.files.filter((file) => !held.has(address(file)));
}

/** A cache that cannot be listed is as good as empty. @param {Release | undefined} release */
const isWhole = async (release) => release !== undefined && missing(release).then(({ length }) => !length, () => false);

/** Drops the files that a power cut or the disk has damaged, so that they are fetched again. @param {Release} [release] */
async function dropDamaged(release) {
  try {
    const cache = await caches.open("files");
    await cache.keys(); // which a power cut can make fail for good
    for (const file of release?.files ?? []) {
      const sound = await cached(file).then((found) => found?.arrayBuffer()).then((body) => body && isSigned(file, body)).catch(() => false);
      if (!sound) await cache.delete(address(file));
    }
  } catch {
    await caches.delete("files");
  }
}

/** @param {(Release | undefined)[]} kept */
async function dropOthers(...kept) {
  const wanted = new Set(kept.flatMap((release) => release?.files.map(address) ?? []));
  const cache = await caches.open("files");
  for (const request of await cache.keys()) {
    if (!wanted.has(request.url)) await cache.delete(request);
  }
}

// ---- Downloading

/** Fetches up to so many bytes, for as long as they keep coming. @param {string} url @param {number} most @param {(bytes: number) => void} [count] */
async function fetchBytes(url, most, count) {
  const stop = new AbortController();
  const wait = () => setTimeout(() => stop.abort(new Error("the site stopped answering")), longestSilence);
  let [silence, size] = [wait(), 0];
  try {
    const response = await fetch(url, { cache: "no-store", credentials: "omit", signal: stop.signal });
    if (!response.ok || !response.body) throw new Error(`the site answered ${response.status} for ${url}`);
    const body = new Uint8Array(most);
    for (const reader = response.body.getReader(); ;) {
      const { value: part } = await reader.read();
      if (!part) return size === most ? body.buffer : body.buffer.slice(0, size);
      if (size + part.length > most) throw new Refusal(`${url} is longer than the signed one`);
      body.set(part, size);
      size += part.length;
      count?.(part.length);
      clearTimeout(silence);
      silence = wait();
    }
  } finally {
    clearTimeout(silence);
    stop.abort();
  }
}

/** Returns the site's release. Its list is a signed note, as a roster is. @returns {Promise<Release>} */
async function fetchRelease() {
  const note = new TextDecoder().decode(await fetchBytes("/release", mostListBytes));
  const [, text, signature] = /^(driftwood-release 1\n[^]*\n)\n— root ([A-Za-z0-9+/]{91}=)\n$/.exec(note) ?? [];
  const fromBase64 = (/** @type {string} */ letters) => Uint8Array.from(atob(letters), (letter) => letter.charCodeAt(0));
  const key = await crypto.subtle.importKey("raw", fromBase64(rootKey), "Ed25519", false, ["verify"]);
  if (!text || !(await crypto.subtle.verify("Ed25519", key, fromBase64(signature).slice(4), new TextEncoder().encode(text)))) {
    throw new Refusal("the site's release is not signed by the network's root");
  }
  const lines = text.split("\n").map((line) => line.split(" "));
  const values = (/** @type {string} */ keyword) => lines.filter(([first]) => first === keyword).map((words) => words.slice(1));
  const [[site]] = values("site");
  if (site !== location.origin) throw new Refusal(`the release is signed for ${site}`);
  return { number: Number(values("number")[0][0]), files: values("file").map(([name, size, hash]) => ({ name, size: Number(size), hash })) };
}

/** @typedef {{done: number, total: number}} Progress in bytes */

/** Fetches the files that the cache lacks. A download that broke off goes on with the file at which it stopped. @param {Release} release @param {Progress} progress */
async function fetchFiles(release, progress) {
  const [wanted, cache] = [await missing(release), await caches.open("files")];
  progress.total = wanted.reduce((sum, file) => sum + file.size, 0);
  const fetchSome = async () => {
    for (let file; (file = wanted.pop());) {
      const body = await fetchBytes(address(file), file.size, (bytes) => (progress.done += bytes));
      if (!(await isSigned(file, body))) throw new Refusal(`the site's ${file.name} is not the signed one`);
      await cache.put(address(file), new Response(body, { headers: { "Content-Type": types[ending(file)] ?? "application/octet-stream" } }));
    }
  };
  for (const outcome of await Promise.allSettled([fetchSome(), fetchSome(), fetchSome(), fetchSome()])) {
    if (outcome.status === "rejected") throw outcome.reason;
  }
}

/** Downloads the site's release if it is newer, and otherwise whatever the newest one lacks. @param {boolean} mend @param {Progress} progress */
async function update(mend, progress) {
  const { running, newest } = await releases();
  if (mend) await dropDamaged(newest);
  const offered = await fetchRelease();
  const next = !newest || offered.number > newest.number ? offered : newest;
  await dropOthers(running, newest, next);
  await fetchFiles(next, progress);
  // While a new sw.js takes over, two of them may be at work.
  if (next !== newest) await releases((held) => (next.number > (held.newest?.number ?? 0) ? { ...held, newest: next } : held));
}

/** @type {{progress: Progress, ended: Promise<unknown>} | undefined} */
let download;

/**
 * Starts an update unless one is under way, and says within some seconds how far it is. A browser ends a worker
 * whose event lasts for minutes, as a download on a thin link does. So the page keeps asking, and each event is short.
 * @param {boolean} mend
 */
async function keepUpdating(mend) {
  if (!download) {
    const progress = { done: 0, total: 0 };
    download = { progress, ended: update(mend, progress).then(() => ({}), (error) => ({ error: String(error?.message || error), refused: error instanceof Refusal })) };
  }
  const { progress, ended } = download;
  const outcome = await Promise.race([ended, new Promise((resolve) => setTimeout(resolve, 1000))]);
  if (outcome && download?.ended === ended) download = undefined;
  return outcome ?? { progress };
}

// ---- Serving

/** @type {Release | undefined} */
let serving;

/** Makes the newest release the one that is served, and reports whether that is a change. No device may be running. */
async function switchRelease() {
  const { running, newest } = await releases();
  if (!newest || newest.number === running?.number) return false;
  // A power cut since the download may have damaged it, and there is no way back from a switch.
  await dropDamaged(newest);
  if (!(await isWhole(newest))) return false;
  serving = (await releases((held) => ({ ...held, running: held.newest }))).running;
  if (!download) await dropOthers(serving);
  return true;
}

/** @param {string} besides */
const otherPages = async (besides) => (await worker.clients.matchAll({ type: "window", includeUncontrolled: true })).filter(({ id }) => id !== besides);

/** Reports whether a page that opens now can have the whole app. It starts with the newest if no other page is open. @param {string} page */
async function prepare(page) {
  if (!(await otherPages(page)).length) await switchRelease();
  serving = (await releases()).running;
  return isWhole(serving);
}

/** @param {FetchEvent} event @param {URL} url */
async function serve({ request, resultingClientId }, url) {
  if (request.mode === "navigate" && (url.search === "?install" || !(await prepare(resultingClientId).catch(() => false)))) {
    return new Response(installer, { headers: { ...guards, "Content-Type": "text/html", "Content-Security-Policy": "frame-ancestors 'none'" } });
  }
  serving ??= (await releases()).running;
  const file = serving?.files.find(({ name }) => name === (url.pathname.slice(1) || "index.html"));
  const found = file && (await cached(file));
  if (!found) return new Response("The app has no such file.", { status: 404 });
  // The program needs no guards, and is quicker to come straight from the cache.
  return [".wasm", ".data"].includes(ending(file)) ? found : new Response(found.body, { headers: { ...guards, "Content-Type": found.headers.get("Content-Type") ?? "" } });
}

/** Answers release.js. @param {ExtendableMessageEvent} event */
async function answer({ data: { ask, mend }, source }) {
  const outcome = ask === "update" ? await keepUpdating(mend) : {};
  if (ask === "switch" && (await switchRelease())) {
    // No page may go on with another release's files.
    for (const page of await otherPages(/** @type {Client} */ (source).id)) page.navigate("/").catch(() => {});
  }
  const { running, newest } = await releases();
  return { ...outcome, running: running?.number ?? 0, newest: newest?.number ?? 0, whole: await isWhole(running) };
}

worker.addEventListener("install", () => worker.skipWaiting());
worker.addEventListener("activate", (event) => event.waitUntil(worker.clients.claim()));
worker.addEventListener("message", (event) => {
  event.waitUntil(answer(event).catch((error) => ({ error: String(error) })).then((reply) => event.ports[0].postMessage(reply)));
});
// Nothing on the site is reached but through a release, so a file that someone adds there is never run.
worker.addEventListener("fetch", (event) => {
  const url = new URL(event.request.url);
  if (url.origin === location.origin) event.respondWith(serve(event, url));
});
// A phone shows a page's notifications only through its service worker.
worker.addEventListener("notificationclick", (event) => {
  event.notification.close();
  event.waitUntil(otherPages("").then(([page]) => (page ? page.focus() : worker.clients.openWindow("/"))));
});
// A push has no content, and only the unlocked app can tell what has come. Each of three relays sends one, so only the first sounds.
worker.addEventListener("push", (event) => {
  const show = async () => {
    const body = await caches.match("/waking", { cacheName: "waking" }).then((words) => words?.text(), () => "");
    const [last] = await worker.registration.getNotifications({ tag: "waking" });
    const renotify = !last || Math.abs(Date.now() - last.data) > 60_000;
    const options = { body, tag: "waking", icon: "icon-192.png", renotify, data: renotify ? Date.now() : last.data };
    await worker.registration.showNotification("Driftwood", options);
  };
  event.waitUntil(show());
});
