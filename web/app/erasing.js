// Erases the device at its user's wish.

import { holdInvitation } from "./invitations.js";
import { forgetDevice } from "./keeping.js";
import * as life from "./life.js";
import { phrases } from "./phrases.js";
import { confirmSheet } from "./sheet.js";

/**
 * @param {string} question
 * @param {string} [invitation] to go on with
 */
export function askToErase(question, invitation) {
  confirmSheet(phrases.erase, question, async () => {
    await life.erase();
    await forgetDevice();
    if (invitation) holdInvitation(invitation);
    location.replace("/");
  });
}
