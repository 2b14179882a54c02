# A disowning ended a roll call's checks

**Fixed.** Release 4.0.0 has it too. `FAULTS=all cases/load` found it, at seed 1030112.

**How it showed.** A woman answered `safe`. Every enroller was then disowned, and her phone was revoked and replaced. Two minutes later her row still said `safe`, with no doubt, and her new phone had not been asked.
The same way, a call for help was never sent again to a caller's new phone.

**Cause.** The watch passes over names that have never had a device. It asked `Known`, which counts only cards of a present enroller. A disowning makes every stored card void,
and nothing else fetches the adopted card of someone to whom the device has no mail.

**Fix.** The watch asks `Exists`, which counts a void card too.

**Tests.** `disowned_test.go` in `internal/app/rollcall`, for both ends.
