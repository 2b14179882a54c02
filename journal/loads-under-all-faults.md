# Loads under all faults, on the way to 5.0.0

The aim was five fresh seeds of `FAULTS=all cases/load` in a row on one build, and one upgrade from 4.0.0 under the same faults. **Upgrades pass. Five in a row did not:** the longest run of passes was three.
No run lost a saved text. The machine's load was 30 to 780 on 32 cores, and the builds followed other work on the core. No run was repeated, so a fix is shown only by its own test.

| Seeds | As they ran | Cause |
| --- | --- | --- |
| 960101, 960105 to 960107, 960111, 960112, 960123, 960135, 960142, 960144 | passed | |
| Upgrades 960201 to 960203, 960205, 960206 | passed | The first two are of the build before this work. |
| 960102 | failed | A file's ack was lost with its links. Fixed. |
| 960103 | failed | A given-up text's file was awaited after its recipient's owners had changed. Fixed. |
| 960122 | failed | [Word of arrears was lost with a link](bugs/word-of-arrears-was-lost-with-a-link.md). Fixed. It also met a stated limit. |
| 960141 | failed | [A post's tally counted other mail](bugs/a-posts-tally-counted-other-mail.md). Fixed. |
| 960104, 960108, 960113, 960114, 960121, 960124, and upgrade 960204 | failed | [The checker](changed-scripts.md). Each record passes the mended one. |
| 960143 | failed | A needless `order_unknown`, [since fixed](bugs/a-recovered-text-displaced-its-notice.md). |
| 960145 | failed | Two limits, for which the checker still knows no cause. A damaged phone left no last backup, so files that it awaited were lost with a gap once their sender was wiped. And a text that had gone back from `saved` to `queued` was given up, and came all the same, marked `late`. |
| 960146 | failed | Only partly traced. A sender showed three files as `lost`. The one that was looked at had gone to a folder which was restored just after taking its text. And a text that was cancelled during a backup, in the seconds before a restore, was sent by that backup, marked `late`. |
| 960131, 960133 | did not start | The relays were not ready within 40 s, at a load of over 500. |

About one run in two still fails, and mostly on a mix of faults that the checker has not met. So a failure needs tracing, and a pass says little by itself.

Of about 1,900 fresh seeds of ten scenarios of the simulation at 99cac494, two failed: [one for a bug](bugs/a-silent-owner-put-off-a-new-phones-gaps.md), and [one for its checker](changed-scripts.md#an-ack-that-stayed-on-a-stick).

## A second series

Two loads ran side by side, at a machine load of 70 to 320, on builds that followed the fixes. No run was repeated. "Checker" means that the record passes the mended one, which still catches all 38 faults that can be planted in the record of 1010111.

| Seeds | As they ran | Cause |
| --- | --- | --- |
| 1010101, 1010103 to 1010106, 1010201, 1010205, upgrades 1010202 and 1010204 | passed | These are of eea79241, before the fixes. |
| 1010207, 1010109 to 1010115, 1010209, 1010215, upgrades 1010212 and 1010214 | passed | |
| 1010102 | failed | A silent link between two relays, which is [not traced](open-without-a-test.md). |
| 1010108, upgrade 1010206 | failed | [A given-up text's file stayed `pending`](bugs/a-given-up-texts-file-was-awaited-for-days.md), in two ways. Fixed. In the second, the checker had also missed that a wiped phone showed two files as complete. |
| 1010213 | failed | [An unmarked repeat after damage](bugs/damage-took-a-gist-and-a-repeat-was-unmarked.md). Fixed. |
| 1010203 | failed | Checker: an alert's copy for a name without a device can be erased once the alert has left. |
| 1010107 | failed | Checker: a phone's listing shows that it had a file. And a sender that has not written since a disowning cannot say that its next message will be protected. |
| Upgrade 1010208 | failed | Checker, by a new stated limit: [a saved file went with a restore](bugs/a-texts-ack-deleted-its-files-key.md) that lost its text. It counts against promise 2 under `STRICT=1`. |
| Upgrade 1010210 | failed | Checker: a cancel 0.8 s before a restore, which it already accepted unless the text came `late`. |
| 1010211 | failed | Checker: the unsaved file of an erased text is lost, as that of a given-up one is. |

Seeds 1010109 to 1010115 are seven passes in a row of one of the two loads, but on five builds, and the other load failed four times meanwhile. The last four runs, one of them an upgrade, passed on b30c04ee. **Five in a row on one build is not shown.**

## A third series

Five loads ran side by side on one build, each time. No run was repeated, and none lost a text or a saved file. The first ten sent only 500 to 1,800 messages each, against the usual 2,500.

| Build, and the machine's load | Seeds | As they ran | Cause |
| --- | --- | --- | --- |
| With [the restored phone's files](bugs/a-restore-gave-up-a-saved-file.md), 130 to 220 | 1020101 to 1020103, 1020105 | passed | |
| | 1020104 | failed | Checker: a cell lost power as a phone took a text, and stayed down until that phone was wiped. The next phone's repeat was unmarked, as the threat model allows. The record passes [the mended one](review-of-changed-checks-covers.md). |
| With the other fixes of covers, 110 to 480 | 1020201, 1020205 | passed | |
| | 1020202 | failed | Eight needless `may_repeat` marks. A phone had just started, one home relay was catching up, and the third was not reached for 15 s or more. The manual allows the marks, and the checker does not know that cause. Why the third took so long is not traced. |
| | 1020203 | failed | The rig. Two of a team's three members were restored, and the third was replaced. Both refused to post with `old_list`, which asks for `team accept`. The rig never gives that, so the new phone got no list. |
| | 1020204 | failed | A restored phone was given a text again. The rig began to kill its folder 1.4 s after it showed that text, and noted the end 2.7 s later. The checker allows 1.5 s for an ack. That the kill came in time is likely, and not shown. |
| 49a8d42a, 90 to 630 | 1020301, 1020302, 1020304, 1020305 | passed | |
| | 1020303 | failed | Checker: a long order came again for its file, which it brought whole. The checker knew such a message only if it was no order. The record passes the mended one. |

**Five passes on one build are still not shown.** The best was four, twice.

## A fourth series

Seeds were chosen before each set, and no run was repeated. The machine's load was 60 to 240, unless a row says otherwise. No run lost a text or a saved file that the manual does not allow for. Four found a bug of the product, and so did one of [the last set](#the-frozen-build).
"Checker" means that the record passes the mended one.

| Build | Passed | Failed | Cause |
| --- | --- | --- | --- |
| 5a5de8f3 | 1030101, 1030104, 1030105 | 1030102 | Checker. A manager appointed someone whose removal her device had just taken, which adds her again. Its list's version shows that it had the removal. |
| | | 1030103 | [A demoted manager's newcomer was never told](bugs/a-demoted-managers-newcomer-was-never-told.md). Fixed. The checker also took the four files of one unfinished long text for four texts. |
| | | Upgrade 1030201 | The rig asked for a lost file after its own last deletion, and recorded the refusal. |
| 5a5de8f3 | 1030106 to 1030109, upgrades 1030203 and 1030204 | Upgrade 1030202 | Checker. Two cancels never left: one phone's cell was down, and the other's enroller was disowned. |
| | | Upgrade 1030205 | [A twin's long text stayed `saved`](bugs/a-delivered-long-text-stayed-saved.md). Fixed, but not for a text that was taken under 4.0.0, which the checker now allows. |
| With the team's fix | 1030111, 1030113, 1030115 | 1030112 | [A disowning ended a roll call's checks](bugs/a-disowning-ended-a-roll-calls-checks.md), so a revoked phone stayed `safe`. Fixed. |
| | | 1030114 | Checker. A restored folder hides a timed post until relays say the time, so the checker lost track of it. And a message that came again lacked the file that the lost store had fetched. |
| With all three | 1030122 to 1030124 | 1030121 | Checker. `doctor` ended the links within a second of a cancel, as the device's log shows, and the folder was destroyed before it had another. |
| | | 1030125 | Checker. It dated a destroyed copy's last mail by the listing that followed its end. |
| A later one | 1030133, 1030135, upgrade 1030231 | 1030131 | Checker. A message that `recover` brings again for its file is marked `order_unknown`, by design. |
| | | 1030132 | Checker. A text with 10 s to live came and expired while [commands kept `run` from its folder](open-without-a-test.md). Its sender's outbox shows that it was delivered. |
| | | 1030134 | Not shown either way. An alert's copy for a name without a device was erased 5 s before the first other copy arrived. That is right if the alert had left, and the rig now asks. |
| A later one | 1030141 to 1030143, 1030145 | 1030144 | Checker. An `unsure` gap was named for a long text that was unsaved when a copy of its sender started. That text never came. Which letter of the copy's passed it is not in the record. |
| | | Upgrade 1030241 | Checker. A phone had a file only as it was destroyed, and its backup rightly told the sender `lost`. |
| A later one | 1030152, 1030153, 1030155 | 1030151, 1030154 | The rig. A lost store had taken a text, and the living folder had seen a copy of itself, so it left the files alone for a day, by design. These records cannot show that the files then came. The rig now puts that clock forward and requires them, and the manual states the wait. |
| | | Upgrade 1030251 | [A given-up text's files were awaited after a restore](bugs/a-given-up-texts-file-was-awaited-for-days.md). Fixed. The checker also lost a post whose call had got no answer, and missed that a phone was disowned as it took a text. |
| With that fix, at a load of 700 to 1,300 | 1030165 | 1030161 to 1030164 | Each took 18 minutes for 400 messages, and the checker is left as it is for them. `inbox --follow` gave up three times on a holder that was silent for 15 s. Six messages came again to a later folder. One of the two that were traced had come through a stand-in cell, and the other's files 6 s before its folder's end. A timed text expired unread. |
| 2b665434 | | | Seeds 1030171 to 1030173, 1030271 and 1030272 were stopped after 13 s, to spare the machine's disk. The runs from here on kept their folders in memory. |
| 2b665434 | 1030182, 1030183, upgrade 1030282 | 1030181 | Checker. A destroyed sender's unfinished long text, which makes a true gap, stood behind an automatic note. |
| | | Upgrade 1030281 | The checker crashed, by a mistake in one of its new rules. The record passes. |

Seeds 1030301 to 1030305 had `FAULTS=relays,devices,copy,restore,metered`, to try the day's wait. The unfetched files of 27 messages came whole once the clock was a day on. 1030302 and 1030304 passed.
1030301 listed an outbox just as a note was written. In the other two the rig did not look for an erased message's files, or a destroyed sender's. It now does, which no run has tried yet.

Of the third series' failures, these have changed:

- **1020203.** The rig now runs `team accept` after `old_list`, and the checker fails if a member who never went back could have answered.
- **1020204.** The rig notes when it has sent the kill, since a busy disk can keep the process for seconds more. That record still proves nothing.
- **1020202.** The checker allows `may_repeat` if a device has had only one home relay since its start, and the record shows why. There, the second was catching up for 15 s.
- **1010102** is still not traced, and has not recurred.

### The frozen build

Two sets ran on the code of b38f03fd, each of five fresh seeds and two upgrades side by side, under one checker. **The first passed two seeds and one upgrade. The second passed all five, and both upgrades.**
That is 7 of 10 and 3 of 4 on this build, so a fresh seed can still fail. None lost a saved text or a saved file.

The whole CI stalled the machine's disk during the first, at a load of about 580, and each run sent only 560 to 1,050 messages. The stall made its races likelier, and excuses none of them: these records still fail the checker.

| Seed | As it ran | Cause |
| --- | --- | --- |
| 1030404, 1030405, upgrade 1030501 | passed | |
| 1030401 | failed | Checker. A copy took a text, and was destroyed 0.9 s after its cell came back from a blackout. The other copy got that text too, marked `may_repeat`. The checker looks for the outage only in the 12 s before that second arrival. |
| 1030402 | failed | Checker. A message was erased before it was saved, and `recover` brought it with three of its four files. The checker allows that loss only for a message that came once. |
| 1030403 | failed | Checker. A cancel was answered `stopped` as its device shut down. No later listing has the timed message as waiting, and it expired before its recipient had a phone. So the cancel had been stored, which the checker does not infer. |
| Upgrade 1030502 | failed | [A post that comes again without its text has another id](bugs/a-post-without-its-text-has-another-id.md). Open. The checker therefore missed that its file had come, with the right sum. |

The second set was run because of that stall, with the CI stopped. Seeds 1030411 to 1030415 and upgrades 1030511 and 1030512 sent 2,006 to 3,594 messages each.

### Beside 4.0.0

The load gives nobody a duty address, so its devices deposit no acceptances. And a phone asks for a cover (frame 62) only from a relay that has offered one. So two tests on the real programs now cover both.

| Relays on 4.0.0 | A restored phone's saved file, if the phone runs this release |
| --- | --- |
| 0 or 1 | It came, marked `may_repeat`, from a sender of either release. |
| 2 | It was lost in one run, as it is on 4.0.0. In another it came, and its sender was told `lost` all the same, since the second relay's word arrived before the file. |

A phone on 4.0.0 gave the file up in each case, and both ends said so. A manager on 4.0.0 is shown nothing of an acceptance, and keeps none. So that member's next phone has the team as `invited` until she accepts it.
