// Makes a backup, and hands it to the browser to save.

import { Refusal } from "./api.js";
import { element } from "./dom.js";
import { size } from "./format.js";
import { host } from "./host.js";
import { checkBackup } from "./life.js";
import { explainStep, phrases } from "./phrases.js";
import { details } from "./screen.js";
import { sheet } from "./sheet.js";

/** @param {AbortSignal} signal */
async function make(signal) {
  const response = await host.fetch("v1/backup", { method: "POST", signal });
  if (!response.ok) throw new Refusal(await response.json());
  const backup = await response.blob();
  await checkBackup(backup);
  return backup;
}

/** The browser does not say whether a download was saved, so neither does this. */
export async function backUp() {
  const making = element("progress", { ariaLabel: phrases.makingBackup });
  const { dialog } = sheet(phrases.backUp, element("p", {}, phrases.backupNote), making);
  const closed = new AbortController();
  dialog.addEventListener("close", () => closed.abort());
  try {
    const backup = await make(closed.signal);
    const href = URL.createObjectURL(backup);
    closed.signal.addEventListener("abort", () => URL.revokeObjectURL(href));
    const download = `backup-${new Date().toISOString().slice(0, 10)}.zip`;
    making.replaceWith(element("a", { className: "solid", href, download }, `${phrases.saveBackup} (${size(backup.size)})`));
  } catch (error) {
    const { sentence, cause } = explainStep(error);
    making.replaceWith(element("p", { className: "problem", role: "alert" }, sentence), details(cause) || "");
  }
}
