# Replaced invitations stayed in an earlier sheet

**Who found it.** A lead from a review of [the fix that keeps another list's sheet](handouts-were-written-carelessly.md).

**How it showed.** Someone was invited again from a list of her own. `invitations.csv` kept her dead invitation, and a mail merge would have sent that.

**Fix.** `invite` takes a row out of the folder's other sheets if its ledger shows that it made that very invitation, and has replaced it. It says so. All other bytes stay, another desk's invitations included.

**Cost.** `invite` reads those sheets.

**Test.** `handouts.txtar`.
