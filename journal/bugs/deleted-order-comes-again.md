# A deleted order comes again

Found by an independent test of the clients and connectors, in 3.0.0.

**How it shows.** Someone answers a roll call and deletes it. When the caller adds other people with `remind`, the order enters her inbox a second
time, and she owes an answer. If she deletes it after "The north road is mined" and the caller is restored, "Evacuate by the north road" comes again
as her newest message, and as open.

**Cause.** `erase` in `app/rollcall/caller.go` keeps a trace only at the caller. So `takeFromCaller` takes any quiet note for a new roll call, and
shows it.

**Fix.** Her phone keeps a trace too, with no salt or text. Only a reminder brings the call back, and not after its end. Her own standing call for help needs `--despite-help`, since a deleted call repeats nothing.

**Cost.** A restored caller's row stays in doubt until he reminds her. Traces count among a caller's 256, and go first.

**Test.** `TestACallThatSheHasDeletedComesBackOnlyByAReminder`, `TestARestoredCallerDoesNotReopenWhatSheHasDeleted`.

**Script.** `cases/bug-client-deleted-order-comes-again`.
