# A text for a connected device has no queue

**Problem.** Most texts are acknowledged within a round trip. Each still made a queue, a share, a stream, a watch and two rows at every owner, and
dropped them again. That was a fifth of a saturated relay's CPU, and a third of its loop, which is the limit.

**Design.** Such a letter stays **young**: one row, in a table of its own, and one place in its mailbox's list. It **ages** into an ordinary letter
when it is late, when the relay starts, or as soon as anything looks at its pair. So comparing, handing on, refusals, claims and restores have no second case.

| Question | Tried or weighed | Chosen |
| --- | --- | --- |
| Who pushes a standby's copy? | A prototype let the letter age after 60 ms, and gained nothing at a round trip of 200 ms. | The feed pushes it from the young letter. |
| An ack that comes twice, or before its letter | It aged the pair, and a busy pair then never became young again. Every copy brings such an ack. | It leaves the pair alone. |
| Rounds with cellmates | Ageing everything for each round would stop the loop twice in 10 s. | Only a full comparison does. A young letter is offered once it has aged. |
| Quotas | The prototype kept 32 MB spare and charged nothing, so no simulation with a small quota met a young letter. | They are charged as others are. |
| Timers | A wheel of 4 ms would move copies by as much. | One alarm for each feed. |
| Ordinary rows for young letters | 4.0.0 could still open the store, but with the summary's mark that is three rows for one. | Store format 3. |

**How it is checked.** `TestADeviceIsSentTheSameWhetherOrNotItsLettersAreYoung` plays the same random traffic with and without young letters, and compares every push, byte for byte and to the
nanosecond. It found one fault: a copy said whether its letter was `Behind` another as that had been on arrival, and not at the push. A young row has the letter's id
in its key, so the simulation's checks of receipts and custody find it as they find any other, unchanged.

The figures are in [the relay's speed](relay-speed.md).
