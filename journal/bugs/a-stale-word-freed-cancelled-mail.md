# A stale or empty word freed mail that a copy had cancelled

Mail from an earlier run waits until one owner has answered the greeting, since another copy of the folder may have cancelled it. In the simulation, two things passed for that answer, and the cancelled text arrived.

- **An old answer by datagram.** The device took one for 15 s, and let it stand for 10 s more. A standby can start and cancel in 10 s, and whoever carries the answer can hold it back. It now holds for 10 s from the question. No release had this.
- **The welcome of a relay that is catching up,** which comes before that relay answers the greeting. It now counts as another cell's welcome does, so the other owners get one try's time.

Two more were found later, and each delivered the cancelled text in a script.

- **A ready welcome ahead of the answer.** An honest relay that had just caught up said so before it answered the greeting. So does one that lacks the revocations, or has an older roster. The relay now answers first. The device no longer reads anything into a welcome, but counts the answers, so it is safe beside 4.0.0 too.
- **One lying owner** that was heard first. It now takes two owners. A start greets all three by datagram, where it greeted one, and the letters go to the second that answers.

**What two owners cost.** This is the time from a start until a waiting text has arrived, in the simulation: the median of 12 seeds, with one owner's word and then with two.

| Link | With UDP | The same, worst seed, with an owner paused | Without UDP | The same, with an owner paused |
| --- | --- | --- | --- | --- |
| 60 ms, 8 Mbit/s | 95, 95 ms | 255, 130 ms | 235, 245 ms | 230, 355 ms |
| 700 ms, 100 kbit/s | 0.92, 0.93 s | 2.8, 1.0 s | 2.7, 2.8 s | 2.7, 4.0 s |
| 2 s, 30 kbit/s | 2.6, 2.6 s | 8.4, 2.7 s | 7.8, 8.0 s | 8.0, 12.3 s |
| 2 s, 2 kbit/s | 6.5, 6.6 s | 19.4, 6.9 s | 19.2, 23.8 s | 18.4, 24.1 s |

We had expected every start to be slower. With UDP it is as quick, and quicker beside a dead owner, since one start in three used to greet only that one. Without UDP the third owner is dialled late, so a dead one costs two round trips. Mail that is written after the start waits for nobody, as before.

**What remains.** If two owners have not answered within two retry timeouts and a second of the first welcome, the mail goes, since it must move while its sender's cell is down. No promise covers a cancel, and [the threat model](../../docs/threat-model.md#restores-and-copies) states that limit.

**Tests.** `internal/endpoint/stale_word_test.go`. Four tests of `early_test.go` and `early_limits_test.go` counted one greeting, and now count three. The one with a burn now burns each owner in turn.
