# `bridges import` hides a new phone's deal behind the old phone's

**Who found it.** An independent test of the desk.

**The promise.** After `retire`, "everyone who had the old one gets a new deal" (`bridges.md`), and `--wait` exits with 0 only once those are delivered.

**How it showed.** A second desk imports the bridges. The first deals to someone again, and the second then gives her a new phone, with a deal in its pass. The first imports that ledger, and retires one of the new phone's bridges.
It exits with 0 and deals nothing, and the phone keeps the bridge. A `bridges deal` in between, which `import` suggests for another reason, avoids that.

**Cause.** A pass's deal has its ledger's last serial plus one, and `Ledger.Merge` takes the highest serial for the latest deal. That is the old phone's, which is delivered, so `retire` looks no further. The import has also closed the gap that would have made it fail.

**Fix.** If the ledger with a name's highest serial lacks one of the other's deals, that name's latest deal is `unknown`. So the next `deal` or `retire` gives her present phone a new one.

**Cost.** One more deal for each such name.

**Test.** `TestAnImportDealsAgainToANameThatTwoDesksDealtTo`.

**Script.** `cases/bug-ops-import-hides-a-new-phones-deal`.
