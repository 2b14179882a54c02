// Lets a touch do only what its user could see. A button acts only if it had been under that point, and uncovered, for a
// moment before the touch began. So neither the second half of a double click nor a touch that was already on its way
// lands on whatever has just taken the place of its target.

/** The usual limit of a double click, and about the least time in which a person can notice a change and hold back. */
const noticeMs = 500;
/** A touch that is held or delayed for longer does nothing. */
const longestTouchMs = 60_000;

/** Every button is guarded, but for those that only open something. A dialog is, because a touch beside it closes it. */
const guarded = "dialog[open], button:not(.row:not(.person), .picture, .quote, #down, :is(nav, .meta, .counts) *)";

/**
 * How the page has looked, the oldest first. Each lasted until the next.
 * @type {{at: number, places: Map<Element, DOMRect>, toast: DOMRect | undefined}[]}
 */
const looks = [];
let touch = { at: 0, x: 0, y: 0 };
let isLookDue = false;

export const topDialog = () => [...document.querySelectorAll("dialog")].findLast(({ open }) => open);

/**
 * Says whether no dialog lies over an element, in a tab that is on the screen.
 * @param {Element} shown
 */
export const isUncovered = (shown) => !document.hidden && (topDialog() ?? document).contains(shown);

function look() {
  const [at, top] = [performance.now(), topDialog()];
  const buttons = document.hidden ? [] : [...(top ?? document).querySelectorAll(guarded)].filter((each) => each.checkVisibility?.({ contentVisibilityAuto: true }) ?? true);
  const places = new Map(buttons.map((each) => [each, each.getBoundingClientRect()]));
  if (top) places.set(top, new DOMRect(0, 0, innerWidth, innerHeight));
  looks.push({ at, places, toast: top ? undefined : document.getElementById("toast")?.getBoundingClientRect() });
  while (looks[1]?.at < at - longestTouchMs) looks.shift();
}

function lookAtNextFrame() {
  if (isLookDue) return;
  isLookDue = true;
  requestAnimationFrame(() => {
    isLookDue = false;
    look();
  });
}

/**
 * Says whether a button or a dialog has been under the latest touch since a moment before that began.
 * @param {Element} target
 */
export function wasSeen(target) {
  look();
  const now = looks.at(-1)?.places.get(target);
  const first = looks.findLastIndex(({ at }) => at <= touch.at - noticeMs);
  if (!now || first < 0) return false;
  // A browser gives a finger's touch to the nearest button.
  const [x, y] = [Math.min(Math.max(touch.x, now.left), now.right), Math.min(Math.max(touch.y, now.top), now.bottom)];
  const isThere = (/** @type {DOMRect | undefined} */ place) => !!place && x >= place.left && x <= place.right && y >= place.top && y <= place.bottom;
  return looks.slice(first).every(({ places, toast }) => isThere(places.get(target)) && !isThere(toast));
}

/** @param {MouseEvent} click */
function judge(click) {
  const target = click.target instanceof Element ? click.target.closest("button") : null;
  const isByKey = click.detail === 0; // or by a screen reader; neither aims at a place
  if (isByKey || !target?.matches(guarded) || wasSeen(target)) return;
  click.preventDefault();
  click.stopImmediatePropagation();
  target.animate({ opacity: [0.3, 1] }, noticeMs); // it shows that it wants another touch
}

export function guardTouches() {
  addEventListener("pointerdown", ({ timeStamp, clientX, clientY }) => (touch = { at: timeStamp, x: clientX, y: clientY }), true);
  addEventListener("click", judge, true);
  new MutationObserver(lookAtNextFrame).observe(document.body, { subtree: true, childList: true, attributes: true, characterData: true });
  // These move things with no change to the document. The last is for a row that is laid out only once it comes into view.
  for (const change of ["scroll", "load", "loadedmetadata", "input", "contentvisibilityautostatechange"]) document.addEventListener(change, lookAtNextFrame, true);
  addEventListener("resize", lookAtNextFrame);
  document.addEventListener("visibilitychange", look);
}
