// A device that was off gets what its user wrote elsewhere in one lot, and the answers in another. This puts them back in turn.

/** @import {Message} from "./api.js" */

/** @param {Message} message */
const isFromHerOtherDevice = ({ incoming }) => Boolean(incoming?.to);

/**
 * Only the relays' time moves a message, since a phone's clock may be wrong. Each of the two lots keeps its order.
 * @param {Message} message
 * @param {Message} ahead
 */
function passes(message, ahead) {
  const [written, other] = [message, ahead].map(({ incoming }) => Date.parse(incoming?.written ?? ""));
  return isFromHerOtherDevice(message) !== isFromHerOtherDevice(ahead) && written < other;
}

/** @param {Message[]} messages in the order of their coming */
export function merged(messages) {
  /** @type {Message[]} */
  const shown = [];
  for (const message of messages) {
    let place = shown.length;
    while (place > 0 && passes(message, shown[place - 1])) place--;
    shown.splice(place, 0, message);
  }
  return shown;
}

/**
 * The order up to which she has seen all that others wrote. One from her other device may stand above earlier arrivals.
 * @param {Message[]} messages in the order of their coming
 * @param {number[]} visible the orders of those in view, from the top
 */
export function readThrough(messages, visible) {
  const shown = merged(messages);
  const below = shown.slice(shown.findIndex(({ order }) => order === visible.at(-1)) + 1);
  const unseen = below.find((message) => !isFromHerOtherDevice(message));
  return Math.min(Math.max(...visible), (unseen?.order ?? Infinity) - 1);
}
