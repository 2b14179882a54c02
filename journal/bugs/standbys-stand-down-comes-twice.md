# A standby's stand-down comes twice

**Who found it.** An independent test of the fixes to roll calls.

**How it shows.** She gets "All clear, go home", deletes the roll call, and then gets "Do not go home". A standby repeats `close`. She is shown the stand-down again, with no mark.

**Cause.** `hasShown` in `app/rollcall/repeats.go` is false for a deleted call, though its trace says that it was closed. Only a repeated start is marked `may_repeat`.

**Fix.** It is marked `may_repeat`. It cannot be hidden, since the trace keeps no text and the standby's may differ.

**Test.** `TestAnEndThatIsRepeatedAfterSheHasDeletedTheCallIsMarked`.

**Script.** `cases/bug-client-standbys-stand-down-comes-twice`.
