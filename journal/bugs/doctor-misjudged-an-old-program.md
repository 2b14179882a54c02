# The doctor misjudged a device that an old program runs

**How it showed.** The upgrade's runbook leaves each device with the new commands and the old service. Before the hour, `doctor` then said that two home relays were down, while the device was
connected to all three. After the hour it asked whether the card was still good, when the cure was to stop the old program. Beside 1.0.0 it failed on a call that this release lacks.

**Cause.** It compared its own probes, in the new protocol, with the status of a program that speaks the old one.

**Fix.** A status without `protocol` gives the one finding `old_program`, whose advice says whether the relays have changed over.

**Test.** `TestAnOldProgramIsNotJudgedByProbesOfAnotherProtocol`.
