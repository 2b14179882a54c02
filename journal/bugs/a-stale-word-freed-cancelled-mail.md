# A stale or empty word freed mail that a copy had cancelled

Mail from an earlier run waits until one owner has answered the greeting, since another copy of the folder may have cancelled it. In the simulation, two things passed for that answer, and the cancelled text arrived.

- **An old answer by datagram.** The device took one for 15 s, and let it stand for 10 s more. A standby can start and cancel in 10 s, and whoever carries the answer can hold it back. It now holds for 10 s from the question. No release had this.
- **The welcome of a relay that is catching up,** which comes before that relay answers the greeting. It now counts as another cell's welcome does, so the other owners get one try's time.

One owner's word is still enough, by datagram as on a link. So a lying owner that is asked or heard first can have a folder that was put back by hand, with no reboot, send what its copy has cancelled.

**Tests.** `internal/endpoint/stale_word_test.go`.
