# A stale or empty word freed mail that a copy had cancelled

Mail from an earlier run waits until one owner has answered the greeting, since another copy of the folder may have cancelled it. In the simulation, two things passed for that answer, and the cancelled text arrived.

- **An old answer by datagram.** The device took one for 15 s, and let it stand for 10 s more. A standby can start and cancel in 10 s, and whoever carries the answer can hold it back. It now holds for 10 s from the question. No release had this.
- **The welcome of a relay that is catching up,** which comes before that relay answers the greeting. It now counts as another cell's welcome does, so the other owners get one try's time.

One owner's word is still enough, by datagram as on a link. So a lying owner that is asked or heard first can have a folder that was put back by hand, with no reboot, send what its copy has cancelled.

That is a stated limit, and has no `TestKnown` test. No promise covers a cancel, and [the threat model](../../docs/threat-model.md#restores-and-copies) says that a folder that is put back without `restore` may send such a message.
It is real, though. We changed the script of `TestAWelcomeThatAnswersNoGreetingFreesNothingThatACopyHasCancelled` so that one owner drops its `Shown` frames and welcomes as usual, while the other two are honest and 100 ms away.
The cancelled text arrived at 6 seeds of 6, and at none of them without the lie. The lie by datagram was only read. Waiting for a second owner should close this, but would delay waiting mail at every start. It was not tried.

**Tests.** `internal/endpoint/stale_word_test.go`.
