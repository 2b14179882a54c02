# Dead gates cut off a phone, and give no pass

**Who found it.** An independent test of the gates' notes.

**How it shows.** Someone may use only bridges, and two of three gates are down. Her phone works through the third. `enrol --replace` ends that phone, and only then fails for want of gates, with no pass. She has no phone until the gates are mended and the command is repeated with `--again`.

**Cause.** `passDealer.check` in `cmd/driftwood-ops/bridgespass.go` asks no gate, though `passDealer.deal` needs half of them.

**Script.** `cases/bug-ops-dead-gates-cut-off-a-phone-and-give-no-pass`.

**Fix.** The check before a replacement asks the gates too. The gates' notes had caused this fault, and no release has it.

**Cost.** One more request to each gate.

**Test.** `cmd/driftwood-ops/testdata/bridges-restored.txtar`.
