# On a bridge, `doctor` calls a dead link healthy

Release 4.0.0 has this fault.

**Who found it.** An independent check of the record, in which users ran `doctor` while their uplink came and went (`cases/load-in-a-camp`, seed 510021).

**How it showed.** A device on a bridge had lost its network, and `doctor` exited with 0 and `healthy`. That lasted for up to 21 s. A device with direct connections is told the truth at once. It breaks DEV-5. No mail is affected.

**Cause.** On a bridge `doctor` makes no calls of its own. It goes by the status of the running device, which lists a silent link as connected until its keep-alive fails (`internal/app/doctor/examine.go`).

**Fix.** `doctor` has the device send each connected relay a check (`Device.AskRelays`), and counts only those that answer. Closing the links and dialling again would also have shown the truth, but would cut off whatever they carry.

**Test.** `TestADeadLinkOnABridgeIsNotCalledHealthy` in `internal/app/doctor`, with a fake device, and `TestOnlyRelaysThatAnswerNowAreNamed` with a real one. On the real programs, `cases/bug-record-doctor-on-a-bridge-calls-a-dead-link-healthy`, which needs nginx.
