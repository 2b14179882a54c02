// The steps of the device's life, which internal/app/webapp takes.

import { call } from "./api.js";

/** @typedef {"empty" | "unfinished" | "locked" | "open" | "erasing"} Stage */
/** @typedef {{name: string, network: string, invitation: string}} Invitation */

/**
 * @param {string} step
 * @param {object} [form]
 */
const take = async (step, form) => (await call(`life/${step}`, { method: "POST", body: JSON.stringify(form) }))[0];

/** @returns {Promise<Stage>} */
export const stage = async () => (await call("life/stage"))[0].stage;

/**
 * @param {string} invitation any text that holds one
 * @returns {Promise<Invitation>}
 */
export const readInvitation = (invitation) => take("invitation", { invitation });

/**
 * @param {string} invitation
 * @param {string} passphrase
 */
export const join = (invitation, passphrase) => take("join", { invitation, passphrase });

/** @param {string} passphrase */
export const open = (passphrase) => take("open", { passphrase });
export const close = () => take("close");
export const erase = () => take("erase");

/** Fails with the reason for which the device has stopped. */
export const awaitEnd = () => call("life/end");

/** @param {Blob} backup */
export const checkBackup = (backup) => call("life/backup", { method: "POST", body: backup });

/**
 * @param {Blob} backup
 * @param {string} passphrase
 */
export const restore = (backup, passphrase) => call("life/restore", { method: "POST", body: backup, headers: { Passphrase: encodeURIComponent(passphrase.toWellFormed()) } });
