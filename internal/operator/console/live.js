// Keeps the page the same as the console's rendering, without losing scroll, focus or selection,
// and says so when the console no longer answers.

const pollMs = 2000;
const staleMs = 8000;

const live = /** @type {HTMLElement} */ (document.getElementById("live"));
const silence = /** @type {HTMLElement} */ (document.getElementById("silence"));
const find = /** @type {HTMLInputElement | null} */ (document.getElementById("find"));

let heardAt = Date.now();
let linkIsOld = false;
let searching = new AbortController();

/**
 * Changes a node until it equals another.
 * @param {Node} node
 * @param {Node} wanted
 */
function morph(node, wanted) {
  if (node.isEqualNode(wanted)) return;
  if (!(node instanceof Element && wanted instanceof Element)) {
    node.nodeValue = wanted.nodeValue;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!wanted.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of wanted.attributes) node.setAttribute(name, value);
  const children = [...wanted.childNodes];
  children.forEach((child, i) => {
    const old = node.childNodes[i];
    if (!old) node.append(child);
    else if (old.nodeName === child.nodeName) morph(old, child);
    else old.replaceWith(child);
  });
  while (node.childNodes.length > children.length) node.lastChild?.remove();
}

/**
 * Fetches the console's rendering.
 * @param {string} query
 * @param {AbortSignal} signal
 */
async function render(query, signal) {
  const response = await fetch(`./?${new URLSearchParams(query ? { find: query } : {})}`, { signal });
  linkIsOld = response.status === 403;
  if (!response.ok) throw new Error(response.statusText);
  return new DOMParser().parseFromString(await response.text(), "text/html");
}

// The page and the search are fetched apart, since a search waits for relays and typing starts it again.
async function refresh() {
  try {
    const page = await render("", AbortSignal.timeout(staleMs));
    const rendering = page.getElementById("live");
    if (!rendering) return;
    const found = document.getElementById("found");
    if (found) page.getElementById("found")?.replaceWith(found.cloneNode(true));
    morph(live, rendering);
    document.title = page.title;
    heardAt = Date.now();
  } catch {
    // showSilence tells the operator once this has lasted.
  } finally {
    showSilence();
  }
}

async function search() {
  searching.abort();
  const { signal } = (searching = new AbortController());
  document.getElementById("found")?.replaceChildren(find?.value ? "Searching…" : "");
  while (find?.value && !signal.aborted) {
    const page = await render(find.value, AbortSignal.any([signal, AbortSignal.timeout(staleMs)])).catch(() => null);
    const found = document.getElementById("found");
    const wanted = page?.getElementById("found");
    if (signal.aborted) return;
    if (found && wanted) morph(found, wanted);
    await new Promise((resolve) => setTimeout(resolve, pollMs));
  }
}

function showSilence() {
  const quietMs = Date.now() - heardAt;
  const stale = linkIsOld || quietMs > staleMs;
  silence.hidden = !stale;
  document.body.classList.toggle("stale", stale);
  if (stale) {
    const cause = linkIsOld
      ? "This link is old. Open the one that the console printed when it last started."
      : `The console has not answered for ${Math.round(quietMs / 1000)} s.`;
    silence.textContent = `${cause} All below is out of date.`;
    document.title = "(stale) Driftwood console";
  }
}

async function poll() {
  await refresh();
  setTimeout(poll, pollMs);
}

find?.addEventListener("input", search);
setInterval(showSilence, 1000);
poll();
search();
