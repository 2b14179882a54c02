// Tells every tab what has changed on the device. A tab then reads again what it shows, so it holds
// nothing that could disagree with the device.
//
// A browser opens at most six connections to one server. So only one tab reads the event stream, and
// another takes over when it closes.

import { batches } from "./api.js";
import { sleep } from "./pace.js";

/** @import {Incoming} from "./api.js" */
/**
 * @typedef {{status: boolean, rollCalls: boolean, help?: boolean, all: boolean, changed: Set<string>, arrived: Set<string>, removed: Set<string>,
 *   urgent: Incoming[], fresh?: boolean}} News fresh says that events may have been missed
 */

const retryMs = 1000;

/** @param {Incoming} incoming */
const isUrgent = ({ rollcall }) => !!rollcall && !rollcall.quiet && rollcall.kind !== "safe" && (rollcall.kind !== "question" || rollcall.state === "open");

/**
 * @param {any[]} events
 * @returns {News}
 */
function digest(events) {
  /** @type {News} */
  const news = { status: false, rollCalls: false, all: false, changed: new Set(), arrived: new Set(), removed: new Set(), urgent: [] };
  for (const { status, incoming, outgoing, conversation, team, rollcall, event, removed = [] } of events) {
    const id = (incoming ?? outgoing)?.conversation ?? (conversation ?? team)?.id;
    if (status) news.status = true;
    else if (rollcall) news.rollCalls = true;
    else if (event === "help") news.help = true;
    else if (id) news.changed.add(id);
    else news.all = true;
    if (event === "incoming" && id) news.arrived.add(id);
    if (event === "incoming" && isUrgent(incoming)) news.urgent.push(incoming);
    for (const order of removed) news.removed.add(`${id}/${order}`);
  }
  return news;
}

/** @param {(news: News, leading: boolean) => void} take leading is true in one tab alone */
export function follow(take) {
  const tabs = new BroadcastChannel(location.pathname);
  tabs.onmessage = ({ data }) => take(data, false);
  const tell = (/** @type {News} */ news) => {
    tabs.postMessage(news);
    take(news, true);
  };
  navigator.locks.request(location.pathname, async () => {
    for (;;) {
      let fresh = true; // anything may have happened while nobody listened
      try {
        for await (const events of batches("v1/events?max_body=0")) {
          tell({ ...digest(events), ...(fresh && { status: true, all: true, fresh }) });
          fresh = false;
        }
      } catch {
        // Each tab learns the cause when it asks for the status.
      }
      tell({ ...digest([]), status: true });
      if (fresh) await sleep(retryMs);
    }
  });
}
