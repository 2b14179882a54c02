// Lending the device's uplink to its camp, and who has used how much of it.

import { call } from "./api.js";
import { fact } from "./details.js";
import { element } from "./dom.js";
import { size } from "./format.js";
import { field, formSheet } from "./sheet.js";
import { readStatus, status } from "./status.js";
import { words } from "./words.js";

const usualCaps = [0, 5e6, 20e6, 50e6, 200e6, 500e6];

export async function openLending() {
  await readStatus();
  const { cap = 0, used = 0, borrowers = [] } = status.lending ?? {};
  const caps = [...new Set([...usualCaps, cap])].sort((a, b) => a - b);
  const chosen = element("select", { id: "lend" },
    ...caps.map((bytes) => element("option", { value: String(bytes), selected: bytes === cap }, bytes ? size(bytes) : words.lendNothing)));
  const lend = () => call("v1/lending", { method: "PUT", body: JSON.stringify({ cap: Number(chosen.value) }) });
  formSheet(words.lend, words.setLimit, lend,
    element("p", { className: "hint" }, words.lendNote),
    field(words.dailyLimit, chosen),
    cap > 0 && fact(words.usedToday, size(used)),
    ...borrowers.map((borrower) => fact(borrower.name, size(borrower.used))));
}
