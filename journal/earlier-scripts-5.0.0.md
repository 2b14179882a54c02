# The earlier scripts, before 5.0.0

438 scripts ran on the programs of 5a5de8f3, ten at once, and 428 passed. That is all of them but the steady load, with the 28 `v4-` scripts, the other loads, and programs of 1.0.0, 2.0.0 and 2.1.0 where a script asks for those. The machine's load was 50 to 240.
Two of the ten failures were bugs of the product. [The run before this one](flaky-tests-and-slow-ci.md#the-earlier-scripts) had left the loads out.

| Script | Verdict |
| --- | --- |
| `load-teams-in-turn-with-absences` | **A bug:** [someone who was removed while away still showed as a member](bugs/a-farewell-was-used-up-by-an-older-removal.md). It failed twice, once more after a first fix, and then passed. A second seed showed a further case, also fixed. |
| `roster-long-roster-cut-off-in-transfer` | **A bug that 4.0.0 did not have:** [two relays each sent the roster](bugs/two-relays-each-sent-a-long-roster.md), and two phones of eight took over 90 s. Run again it passed, with 46 s at worst. That looked like a busy machine, until 4.0.0 took 20 s on the same. |
| `load-and-check`, `load-and-check-3` | Their checker does not know that [a deleted message stays listed as `erased`](changed-scripts.md#the-loads-checker-follows-erasing) until it is delivered. They failed on that rule alone, with 8 and 1 messages. Those records were not kept. In a second run each, all 3 and 1 such rows were `erased`, undelivered and without text, and nothing else failed. |
| `bug-ops-late-device-never-changes-over`, `bug-ops-service-never-changes-over-without-udp`, `bug-ops-undelivered-fails-before-the-switch` | [Retired](changed-scripts.md#scripts-that-were-retired-or-deleted-after-400). |
| `bug-known-old-order-comes-again-as-new` | [Changed on purpose](changed-scripts.md#false-marks). The copy in `cases/` passes. |
| `mail-repeated-post-says-delivered` | Its trigger is gone, since a member whose cell is down now gets the post. With her phone stopped too, it passes. |
| `fleet-on-one-machine` | It did not run, since it needs arguments and the whole machine. |

## Acceptances and covers

Someone who wrote neither then read the code of team acceptances (field 46) and of `WantCover` (frame 62), and attacked them in the simulation.

| Attack | Result |
| --- | --- |
| She adds a laptop while a stolen dispatcher's team is in its first week. | [The team outlasted the revocation there.](bugs/a-stolen-dispatchers-teams-outlasted-it.md#on-a-device-that-she-added-that-week) Fixed. |
| A stranger invites a new phone to teams whose managers have no device. | [Its outbox filled.](bugs/a-managers-roll-call-is-silent-on-a-new-phone.md) Fixed. |
| Her manager is demoted and appointed again while she is away, and her phone is then replaced. | Her acceptance came back. |
| A restore during a move, with one former owner that hands on no cover, as 4.0.0 would. | [The saved file was lost.](bugs/a-restore-gave-up-a-saved-file.md) Fixed. |
| A restore, and then only wakes of 4 s. | The file waits for a longer one, and is not lost. |

4.0.0 itself was not run here. [Two tests on the real programs](loads-under-all-faults.md#beside-400) do that.
