# A standby that repeated a start had two roll calls

What the first fix of REC2 left. A review of that fix found it.

**How it showed.** `rollcall start --id` on a standby asked everyone again, and its table lacked the calls for help of the first. A repeated reminder,
closing text or answer was shown twice, and a repeated `safe` ended a later `help`.

**Cause.** Only the lost store knew the keys, and each call and answer drew a random name.

**Fix.** All copies of a device derive a call's salt, and a tag for each reminder and answer, from the key and the content. The other end hides what it has shown.
The caller's phone could then test a guess at a deleted question against its id. So a trace is now filed under the part of the salt that covers only the key.

**Cost.** Six bytes in a note. A phone that has deleted the call cannot tell a repeated start from another question, so it asks again, with the mark `may_repeat`.
A repeated `help` that had been ended stands again, since it may be meant anew.

**Tests.** `repeats_test.go` in `internal/app/rollcall`.
