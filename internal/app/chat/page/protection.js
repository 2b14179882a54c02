// Whether a conversation has forward secrecy yet, and if not, why.

import { fill } from "./format.js";
import { words } from "./words.js";

/** @import {Conversation} from "./api.js" */

/** @param {Conversation} conversation */
export function protectionMark({ protected: { sending, receiving, unchecked } }) {
  if (unchecked && (sending || receiving)) return words.protectionUnchecked;
  if (sending) return receiving ? words.protected : words.protectedSending;
  return receiving ? words.protectedReceiving : words.unprotected;
}

/** @param {Conversation} conversation */
export function whySending({ protected: { sending, asked, unchecked } }) {
  if (sending) return unchecked ? words.protectedUnlessReplaced : words.protected;
  return asked ? words.awaitsGrant : words.awaitsYourMessages;
}

/** @param {Conversation} conversation */
export function whyReceiving({ protected: { receiving, not_before, unchecked } }) {
  if (receiving) return unchecked ? words.protectedUnlessReplaced : words.protected;
  if (!not_before) return words.awaitsTheirMessages;
  return fill(words.notBefore, { date: new Date(not_before).toLocaleDateString(document.documentElement.lang, { dateStyle: "long" }) });
}
