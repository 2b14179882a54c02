# The simulation forbade a marked repeat behind a recovered message that was also sent again

**Who found it.** `Random` 53001684 at 486c5939.

**How it shows.** A new phone shows m2, marked `may_repeat` and `order_unknown`, and then m1, marked `may_repeat` and `late`. Its former phone had taken both, in order.
The check says "P2: d1-21 received m1(d2>d1) after m2(d2>d1)". No mail is lost, and each mark is true.

| Time | What happens |
| --- | --- |
| 17.0 s | The old phone takes m1 in a camp, and gives its ack to the sender. |
| 18.8 s | It takes m2, but never gets the last of its three files. |
| 19.2 s | A roster retires the phones' enroller. |
| 21.1 s | The sender brings m1's ack to the owners. It comes too late to count, since it could be a thief's (`relay/mailbox/counting.go`). |
| 27.4 s | The phone is revoked and replaced. The sender is restored, and then seals both messages for the new phone. |
| 47.7 s | `recover` takes m2 from the old phone's backup, since the owners still have its file (`addAwaited`). The letters are at the new phone, but wait for new owners that are still being given the mailbox. |
| 48.9 s | Two owners show m1's ack, and neither counts it. So m1 is shown, with both marks. |

**Cause.** The check is wrong. [It allows](a-marked-repeat-came-behind-recovered-mail.md) a repeat with both marks behind recovered mail. But `read` in `testkit/sim/message.go` takes a message
for recovered only if no letter of it was sealed for the new phone, and here one was. Its allowance for a restored sender does not apply either, since `wasAckedWhole` takes an ack that does not count for one that does.
The seed passes if m2 is taken for recovered.

**No recent change caused it.** The seed passes at e9c15817 and at 3b067dbd, but draws other messages there. Since e9c15817, neither the counting of acks nor the moment at which `recover` takes such a message has changed.
With the product's part of 02afb489 taken out, the order is the same, and m1 lacks its `late` mark.

**Fix.** The recovery tells the check of each message that it takes (`Backup.Took`), and the check guesses nothing from the letters. It forgets one that a crash or a restore has undone.
That is also stricter: a message that came by letter is never taken for recovered. All three seeds fail at 9c0ff8c4, and pass with this check.
The threat model's cases in which old mail comes again do not name an ack that reaches the owners after its phone's enroller was retired.

**Test.** The seeds replay only at those commits. `TestAMessageThatComesAgainForItsFileIsLateBehindRecoveredMail` holds the product's side.

## Two more seeds

`Harsh` 53010670 and `Random` 53011550 fail at 3407b75f for the same fault of the check. In each, the old phone took a message, and one of its files stayed open.
The sender therefore sealed it again for the new phone, and with it a later message that the old phone had not acknowledged. `recover` opened the later one's old letter first (`Leftover.Take`).

| Seed | Recovered | Comes again behind it |
| --- | --- | --- |
| `Harsh` 53010670 | m73 at 33.8 s, with no mark | m60 at 38.6 s, marked `late` and `may_repeat` |
| `Random` 53011550 | m74 at 32.5 s, marked `may_repeat` | m69 at 32.6 s, marked `late` and `may_repeat` |

The repeat's marks are true, and it is the case that `TestAMessageThatComesAgainForItsFileIsLateBehindRecoveredMail` allows. But the later message also has a letter for the new phone, so `read` does not take it for recovered.
Both seeds pass to their end if `read` takes every message of a phone that has recovered for a recovered one. That was only a trial, and is too loose for a fix.

Both pass at e9c15817, but draw other messages there. Since then, neither `endpoint/recovery` nor `Leftover.Take` has changed.
Nobody has traced why m60, which was saved for the new phone at 33.3 s, took five seconds to come. One of its owners was down, and the new phone was restored at 38.3 s.
