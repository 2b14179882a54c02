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
