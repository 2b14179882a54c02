# The package's service ignores the card's copy

Release 3.0.0 has no such copy.

**Who found it.** An independent test of upgrades.

**How it shows.** A machine that once ran 2.1.0 runs `upgrade --when-ready` at each start of the service. If `card` is lost, that says that no device has joined, and the service never starts. Any other command mends the folder from `card.copy`.

**Cause.** `Folder.Outline` in `app/devicedir/upgrade.go` looks only for `card`.

**Script.** `cases/bug-ops-packaged-service-ignores-the-cards-copy`.

**Fix.** It looks for the copy too.

**Test.** `TestAnOutlineGoesByTheCardsCopy`.
