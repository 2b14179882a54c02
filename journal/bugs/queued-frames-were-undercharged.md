# Frames that waited were charged less than they held

Covers `liar-padded-frames-exhaust-memory`, which began as a lead, and part of K34.

**Who found it.** An independent test with a lying relay.

**How it showed.** Manifests with a megabyte in one field took honest relays past 512 MiB.

**Cause.** Each queue added up the fields that it expected to be large, and a decoded frame kept its whole buffer, padding included. Relays' chores had no bound in all.

**Fix.** A decoded frame of over 512 bytes is encoded and decoded again, so it keeps only its fields. The chores and the gate charge the whole frame.
Relays' and operators' chores share 64 MiB.

**Cost.** Large frames are copied twice more.

**Tests.** `TestAFrameThatIsKeptKeepsNoPadding`, `TestWhatWaitsForARelayIsChargedInFull`.
