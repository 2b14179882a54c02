# A second look at the inbox's marks

An independent review of [the end of false marks](order.md#no-clock-earns-late), and of the checks that changed around it.

## What was found

**[A backup's old "safe" lost its doubt](bugs/a-backups-safe-lost-its-doubt.md).** It is fixed. Roll calls were the only part of the product that acted on `late`.

**The wait for a saved text has no end but the relays' word.** In a camp it holds a restored sender's later mail until the trips have brought the text, as it does any sender's. The manual's table of waits lacked it.
It does end if the whole cell is lost, by a link or by a stick (`TestTheWaitForASavedTextEndsWhenItsCellIsLost`). The later mail is then `order_unknown`, but no gap is reported: the recipient stores nothing of a letter that it has only held. That takes the loss of three relays and of the sender's store.

## Tried on the real programs

Each ran once. None gave an unmarked repeat, an unmarked change of order, a missed gap or held mail.

| Steps | Also with 4.0.0 as | Result |
| --- | --- | --- |
| A backup sends three offline texts behind a correction, by single commands and short wakes | sender, recipient | They and the first new text are `order_unknown`, and the next has no mark. A recipient of 4.0.0 says `late`. |
| A keyed text to the device's own name is repeated: on one store, in a folder put back by hand, and after a restore | maker of the folder and first sender | Once on one store, and otherwise `may_repeat` |
| A saved text of 3 MB and a restored sender's next, with a relay down, in wakes of 5 s at 1 Mbit/s | relays | In order and unmarked, in the sixth wake |
| The same with all relays up, while the name moves to a new cell | | The same |
| A text is given up, and its recipient is restored | relays | A gap for what the lost store had, and later mail comes in 5 s. Beside the old relays that mail was `order_unknown`. |
| A text is given up, and a new phone runs `recover` | | It takes the later text, and counts the other as one that no backup can bring. |
| Mail is stranded at a lost phone, and all its relays restart | new phone, relays | An unsure gap in 30 s |

Camps were tried only in the simulation. Stranded mail that reaches the owners after the new phone has asked was not tried on the real programs.

## The checks

| Check | Verdict |
| --- | --- |
| `TestOnlyTheCancelledTextThatABackupSendsIsMarkedLate` | It left the last text's mark open. It now lists them all. |
| `TestABackupsTextIsMarkedThoughTheRelaysNeverTimedIt` | It took either mark, so the old rule passed too, and so did a text that never came. It now requires the text, with `order_unknown`. |
| `cases/bug-known-old-order-comes-again-as-new` | One marked copy excused any other. Now each needs its own mark. Its control is as before. |
| `fillsUnprovenGap` | A wider excuse, which the rule needs. But any untimed sealing opened it, even one for another phone or one that never came. Now that sealing must have come to this phone. |
| `lateByAClock` | Narrower. Both its cases need offline mail, which alone was enough before. |
| `recoveredBy` | Wider by a message that was both recovered and sealed anew, which its rule always meant. Narrower by one that no recovery took. Both marks are still required. |
| A liar's denial of a saved body | Stricter on a thin link: it also forbids a mark and a gap. Nothing now asks that a text which one owner trickles keeps its place, and that is intended. |
| A thin start | It turns an open bug into a stated limit, and holds the mark to that limit in both directions. |
| The new phone's polling | Its two successors keep the two minutes. Beside relays of 4.0.0, which send no word, such a gap can now wait for the hourly look. |
| A new phone's gap for old mail | As strict: exactly one gap, which must be unsure. |
| Deleting on a small disk | It takes one named refusal, and checks more than before. |
| The load's checker | Read, not run. It accepts `late` on any abandoned text, also one that was saved and so should keep its place. Only the simulation holds that. |
| `TestLightDevicesSendWhatRealOnesDo` | As strict for what it compared. Real devices' requests for keys are dropped and not counted, so it says nothing of protected mail, as before. |
| `TestKnownADebtShrinksWhenTheLinkProvesQuick` | It pins the cause of an open bug, where a seed pinned the symptom. Its fix will need a test of `delivered` as well. |
| `changeRelaysOver` | Its wait forgave a first `publish` any failure. It now forgives only a silent relay. |
