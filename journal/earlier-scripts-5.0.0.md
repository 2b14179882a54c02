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

## On the frozen code

All 28 `v4-` scripts passed on b38f03fd, as they had on 1ec093ef just before.

The second seed of `load-teams-in-turn-with-absences` ran again on 1ec093ef. Those who had been away agreed on all 345 teams, so that fix holds. **The script still failed,** on two teams whose founder stayed `removed` after another manager had ended the team and set it again.
We first suspected that fix, but 68 such histories passed in the simulation. The script's model then gave the cause. The run has 14 such steps, and at these two alone the founder had over 64 open teams of her own: 68 and 70.
That is past [the limit of 64 for each founder](../docs/teams.md#teams). A founder is not held to it when she founds a team, but her device ignores one that she is added to again, and only logs that. We did not confirm it from that log, which was not kept, and it is not changed.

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

## Changed checks

A second reader held these against the manual, and ran no record again.

| Change | Verdict |
| --- | --- |
| The load's new causes in `cases/lib/check`, from 5a5de8f3 to 1ef45e0f, but for those of the load of people | Two were too wide. A refused appointment could excuse a removal that did not stand, and a file that had long been fetched could pass for one that came as its folder ended. Both were narrowed, and the rest stand. |
| The storms hold a copy's saved files to the rule for a lost store's, and wait for key marks. | The first is stricter. The second allows one mark for each message, and no repeat. |
| The storms count a letter as taken if a copy's ack of the next has a run's sum. | It stands, since a device gives that sum only after it has taken the letter that the next one names. |
