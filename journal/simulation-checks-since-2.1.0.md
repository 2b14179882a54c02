# The simulation's checks, beside those of 2.1.0

This lists every check that `internal/testkit/sim` had at b97365ab, and says whether today's is as strict. It was made by comparing
the two trees file by file, by somebody who had written none of the excuses. [The earlier review](review-of-the-message-layers-tests.md) has the mutations.

## As strict, or stricter

| Check | Today |
| --- | --- |
| P1: only signed rosters, and never an older one (`sawRoster`) | The same |
| P3: no write to a removed relay; the roster everywhere 60 s after healing | The same, and under blocks too |
| P4: no send is taken, and no letter, claim or chunk leaves, after expiry | The same |
| A send is refused only for a true cause; no honest relay is banned | The same |
| A letter's seal is true (`unseal`) | The same, with its id for its guard |
| A segment has its header; no number is used twice | Gone with them. `checkAgain` and `checkBreak` are new, and so is the check that no sound letter is refused. |
| A receipt, or a confirmed hand-on, follows the sync; a receipt follows catching up | The same |
| `saved` needs somebody's word, a freshness proof, a search, and two owners that had the letter under that version | Stricter: a restored sender's later letters prove nothing, and `checkSearched` is new. Any sealing for that phone counts. |
| The same for blobs; the relays that are named are owners | The same |
| A saved letter is on an honest disk; custody does not end early; "safe to burn" and "safe to destroy" are true | The same, but for refused letters and rot, below |
| A relay holds a claim only with its whole blob and its letter | Stricter: the letter itself, and not its segment. A disk that is moved may have a claim whose letter was refused (`Harsh` 9208483). |
| What is received was sent, is whole, comes once, and keeps its place over a restart | The same. A thief's text is ignored, as his garbled mail was. |
| Positions rise, a replacement reuses none, and a script skips nothing | The same, but for `after_id`, below |
| A message that a restored phone skips has a gap | Stricter: in its own place, and only if that very id was acknowledged |
| No needless `late` | Stricter: a sender's wrong clock excuses nothing |
| A replacement gets nothing that all owners knew to be delivered | The same. It had come to overlook an ack that an owner deleted, and **was narrowed** again. |
| Attachments are shown truly; `delivered` needs the recipient's acks of all parts | The same |
| Two minutes after healing, all mail and files have come and their senders know | The same, and mail that an ended key took nearby must be sent again. Cancelled mail is not owed. |
| A life does not begin early; a device's counts match its outbox | The same |
| No roster gives a seat back, or forgets a relay | The same |
| All of `Office` | The same files |

## Wider

Each excuse goes by what the simulation did, or saw on the wire and the disks. The exception is whether a phone knows of its restore, which is read from its store or status, as before.

| Check | What is now excused | Why no design avoids it | Narrowed |
| --- | --- | --- | --- |
| Order, after a restore (`ackIsLost`) | A repeat, marked `late` and inside a reported gap, if the ack is on no honest disk, on one burned relay's alone, or on two or more that are all down | To drop it could lose it, and a burned relay may never answer. The threat model has it as "Old mail comes again". | No. It is exact, and has its test. |
| The same (`checkOnceAcrossRestore`) | A phone that had no sign of its latest restore when it wrote the row | "Going back unseen" | No. It also covers restored senders now. |
| A script skips nothing (`runScript`) | One that reads by position and id, if a store took that message again at that very position before it found out that it went back | [It has the inputs of a store that never went back](bugs/a-position-and-its-id-recurred.md). | Stricter too: a script that reads by cursor is now checked, and has no excuse. |
| Order (`mayTakeLate`) | A restored phone passes over a body that no honest relay can read | With one honest holder left, that looks like a liar's replay. | **Yes.** With two it was [a bug](bugs/an-unreadable-body-was-taken-for-gone.md). |
| Order (`waitedForLostBody`) | A body that a disaster has taken, or that a camp's member never saved, whose sender is gone, after 55 s and with a gap | It would block the name for good. | No |
| A saved blob is on an honest disk (`excuseRotBeside`) | One copy has rotted unseen, and the only other relay that had it turns or loses its disk. | Both of its two disks have failed, which promise 2 does not cover. Rot can come the moment after any check. | **Yes.** It excused the whole message, and turned off two checks by name for the whole run. It now covers that blob, and mail that waits behind it if it is a body. |
| Overtaken mail is marked `late` (`clocksHideOrder`) | Two wrong clocks of relays. One of the sender's own used to do, and no longer does. | Dates come from two relays. | **Yes.** Any two of any cell would do. They must now have spoken to that sender while wrong. |
| Gaps, order, and `saved` going back | A letter that does not open: a thief's, one that `Fickle` spoils, or a protected one that reaches a store without its keys | "Saved, and then refused". It used to be an excused `garbled` message. For an emptied store it is the price of forward secrecy. | No |
| A state never goes back; order by name | In camps only: an ack that a revoked phone gave nearby; mail that follows a letter whose 55 s had run out, even if a replaced phone saved more during that wait (`Random` 22000275). What is passed must come `late`. | A thief's ack must not count, and two phones that write at once have no order. | **Yes**, at the second reading. |
| A claim's ack is true; no file is given up early | A lost store has answered for that file, or one former phone for all of the message. | The relays have deleted it. | **Yes.** Any former phone's answer would do, which hid [a bug](bugs/two-phones-had-a-message-only-between-them.md). |
| A life's length (`watchLives`) | A wrong clock, after a boot whose earlier starts died before one commit, or had a full or failing disk | The disk is what it was before the boot. | No. A device that never stored a clock is no longer excused. |
| A life's start (`beginUnmarkedLives`) | Two stalled commits of that disk, where it was 15 s | The simulated disk can take that long. | No |
| Every cell ends safe to burn | The operator writes off a removed relay's lost store, or a file's last copy that rotted. She republishes if `status` says so of every cell. | The manual asks for those steps. | **Yes.** Any removed relay's word would do. The storm must now have meddled with its disk. |
| The devices come to rest | The two minutes begin when the last copy of a device has stopped. They begin again while asks or grants still leave, up to twice as many as there are pairs. A sender may [ask a cell that cannot count an ack twice](bugs/a-sender-kept-asking-for-a-dead-owner.md). | See below. Those trickle out on purpose. | Stricter too: questions and surveys count as unrest. |

**The last is new.** In `Harsh` 9001839 at 66819eb4 a copy ran for 57 s of those two minutes. When it stopped, its letter went to the device, which asked about it 18.5 s into
a quiet of which the check wants 20. A running copy is a fault that has not healed, as `Settle` already allows. The first guess, that the surveys never end, was wrong: each wait was twice the last.

Three excuses of the new features were narrowed with these. A storm ends a device's block only if its store has never had a deal, and not if it has lost one.
And an ack that a revoked phone sends to an honest relay no longer excuses its message from going to the replacement, though an earlier ack whose sum covers it now does (`Harsh` 23000254). A phone that had made any pouch
counted as having had all of a thief's letters; the checks now open the relays' replies, and see which it was sent.

`excuses_test.go` shows where the excuses for acks, bodies, rot and clocks end.

## The second reading

The first reader widened some checks, and changed some tests. These are the verdicts of somebody else. None of them hid a fault of the product.

| Widened | Verdict | Now |
| --- | --- | --- |
| Rest waits for copies to stop (`Harsh` 9001839) | The check was wrong. A running copy is a fault, and the same bound holds from its end. | Kept |
| A moved disk's claim (`Harsh` 9208483) | The check was wrong. A claim must outlast its refused letter, or the file would have to go up again for the next sealing. | **Narrowed.** It covered every relay that was down, and so the writes that a crash keeps. It now covers only the reading of a disk that is swapped in. The seed still passes. |
| `hadGivenUpOn` (`Random` 22000275) | The check was wrong. A member waits 55 s for a run of letters, and not again for each, or a cut-off camp would stand still. | **Narrowed.** It asked for no wait at all if the earlier sender was revoked. The 55 s must now have run out. |
| `relaysHadAck` (`Harsh` 23000254) | The check was wrong. Rule 25 takes a signed sum for the acks that it covers. | **Narrowed.** A sender takes no sum for a letter with claims, or for those before it, and now the check takes none. It still does not compute the sum. |
| A second sealing that proves keyless (`Random` 9419447) | The check was wrong. It took a letter for sound before it could know. The sender still owes the message. | Kept |

The third and fourth failed on an altered storm whose source was not kept. Neither fails on the commit of its time with a camp forced in, so those two verdicts rest on reading.

| Changed test | Verdict |
| --- | --- |
| `DeliveredMailCostsARoundNothing` | Stricter for texts, but a lone ask or grant could be offered for ever. **Narrowed:** only within a second of its first offer. |
| `NewsOfADeliveryDoesNotComeDownTwoWaysAtOnce` | As strict. It leaves out only the news of another letter. |
| `AJumpOfTheClockCostsALifeNothingOnceItsBootHasCommitted` | As strict. Only its set-up changed. |
| `ASearchFromBeforeTheLinkWasUpDoesNotCount` | As strict. It judges each `saved` by the roster of its moment. |
| `SkippedKeysGoOnlyAfterEnoughConnectedDays` | As strict about when keys go. It no longer bounds their rows from above, which was not its subject. |
| The adversary's sign of tampering | As strict. A receipt for a letter that nobody sent is tampering, and an honest relay must show none. |

## The seeds behind the last fixes, replayed

A seed runs differently after most changes, so each was run on the source where it failed, with only the fixes added.

| Seeds | Source | Result |
| --- | --- | --- |
| `Random` 8016340, 8017915; `Harsh` 8040048, 8021423, 8036935, 8030844 | fac13902 and its parent | They fail before, and pass after. |
| `Harsh` 8009135, 8021189 | The same | Likewise, by their excuses. |
| `Harsh` 8030863 | The same, and 84c68d45 | It **still failed**, later in its run. That is [fixed](bugs/late-repeats-after-quick-replacements.md). |
| `Random` 9003118, 9008517; `Harsh` 9005007, 9005727, 9008927, 9009275, 9009434 | 66819eb4 | They pass with the fixes. |
| `Harsh` 9004697, 9006727, 9001839 | The same | They pass with the narrower excuse for rot, and the change to the wait for rest. |

## Three later changes, read by somebody else

These verdicts rest on reading the differences.

| Changed test or check | Verdict |
| --- | --- |
| `ADamagedStoreOnAFullDiskCanBeDeletedFrom` | Sound. It allows one `ErrRestart`, which a salvage with room gives too. The disk is filled again before the restart, and messages are now counted. |
| `MailStaysProtectedAfterARosterFromTheFuture` | It keeps its old assertion and adds three. But the product promises less: the marks are off until a new grant, so the name says too much. |
| `runScript` | Stricter for cursors. The excuse for `after_id` covers only a position that was taken before the store knew of its rollback, when nothing could tell. It does excuse a real skip, which `docs/local-api.md` states. |
