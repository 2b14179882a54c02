# Scripts whose steps two fixes changed

[A refused connection](bugs/refused-was-taken-for-stopped.md) no longer counts as a stopped relay, and [a refill](bugs/a-desk-took-itself-for-the-last.md) needs `--last-desk`.
These scripts rely on the old exit status, and now stop in their set-up. Each passes in a copy with the change below. No verdict or fault is changed.

| Script | Change |
| --- | --- |
| `hole-revoked-while-relay-down` | `revoke` and `enrol --replace` must exit 1. The pass is still used. |
| `trust-status-publishes-a-refused-roster` | `revoke` must exit 1. |
| `mail-two-outages-repeat-old-mail-to-a-new-phone` | `enrol --replace` must exit 1 while the first relay is down. The pass is still used. |
| `trust-seized-cell-forgets-the-other-desks-revocation` | `republish` gets `--last-desk`, and the script also requires that a good phone is served. |

A first copy of the last changed only the exit status. An independent check found that weaker, since relays that deliver nothing keep any phone out.
A second copy had the other desk republish too, which a second check found weaker, since the first desk's ledger went untested. The third is that check's own.

## The stand-in is gone

`mail-disk-copied-to-stand-in-overwrites-saved-mail` copied an old disk into `stand-in/`. Its copy puts the disk over `data/`, where the relay now runs, and calls
[`merge`](stores-named-by-id.md). The verdict is the same. The two other scripts that name a stand-in pass unchanged.

```diff
2c2
< """An old disk that is copied to stand-in/, as relay.md says, must be merged without losing the mail that the relay has saved meanwhile."""
---
> """An old disk that is copied back must be merged without losing the mail that the relay has saved meanwhile."""
16c16
< need(all((WORK / relay / "stand-in/store").is_dir() for relay in lost), "set-up: no stand-ins")
---
> need(all(list((WORK / relay / "data").glob("store-*")) for relay in lost), "set-up: no new stores")
22,23c22,25
< for relay in lost:  # "To merge any other disk of that relay, copy it to stand-in/ while it is stopped."
<     sh(f"cp -a {WORK}/disk-of-{relay}/. {WORK}/{relay}/{'data' if CONTROL else 'stand-in'}/")
---
> for relay in lost:  # the control merges the disk where it lies
>     if not CONTROL:
>         sh(f"cp -a {WORK}/disk-of-{relay}/. {WORK}/{relay}/data/")
>     call("driftwood-relay", "merge", "--dir", relay, *([f"disk-of-{relay}"] if CONTROL else []))
```

## `lib/record_rig.py`

Its checker excuses a `status --check` that warns of a revocation which the desk still owes. Once the relays have that revocation, the
[warning has other words](bugs/console-told-less-than-it-knew.md), so the copy excuses both.

```diff
1074c1074
<         if e["code"] and ("--wait" in e["args"] or "--check" in e["args"] and "could NOT be revoked" not in e["said"]):
---
>         if e["code"] and ("--wait" in e["args"] or "--check" in e["args"] and "could NOT be revoked" not in e["said"] and "is NOT finished" not in e["said"]):
```

It also called every gap false unless the device had been restored (BAK-4). A replacement now reports an `unsure` gap for mail that only the old phone could open, and
`FAULTS=all` seed 4903 failed on one. **The copy changes that verdict,** in one case: the gap is `unsure`, at a replacement, and a destroyed folder of that sender had left
an earlier message to this name that no phone of it took. Seven false gaps were planted in that seed's record. A first copy let two pass, and this one reports all seven.

```diff
923c923,926
<             broken["BAK-4 a gap at a device that was never restored"].append(e)
---
>             me, gone = lives[e["life"]], lambda life: buried.get(life, 1e9) < e["t"]
>             taken = {m["id"] for life, box in held.items() if name_of(life) == me["name"] for _, m in box.values()}
>             left = me["kind"] == "replacement" and e["it"].get("unsure") and [m["pos"] for box in of["outbox"] if name_of(box["life"]) == e["it"]["from"] and gone(box["life"]) for m in box["rows"] if m.get("to") == me["name"] and m["state"] in ("queued", "saved") and m["id"] not in taken and not m.get("automatic") and m["sent"][:19] <= e["it"]["at"][:19]]
>             (excused["an unsure gap for mail that a lost sender left"] if left else broken["BAK-4 a gap at a device that was never restored"]).append((e, left))
```

## `lying-relay.patch`

The mock relay of four scripts no longer compiled with letters. A claim cannot be a map's key any more, and an ack has no card to pad, so the mock pads a `Reply`, which has.
62 is the old `MaxSeq-2`. No script's fault or verdict is changed.

```diff
34c34
< +	claims map[wire.Claim]*wire.Forward // every offer of a claim that it has seen
---
> +	claims map[string]*wire.Forward     // every offer of a claim that it has seen
74c74
< +				l.claims[inner.Claim] = f
---
> +				l.claims[string(wire.Marshal(nil, &inner.Claim))] = f
79c79
< +				l.pad(to, wire.MaxSeq-2)
---
> +				l.pad(to, 62)
91c91
< +// pad answers a device's request with acks that prove nothing, each with a large "card".
---
> +// pad answers a device's request with replies that prove nothing, each with a large "card".
98c98
< +		to.entry.Send(&wire.Return{Ticket: to.ticket, Frame: &wire.Delivered{Opening: &wire.Opening{Card: make([]byte, number("PAD", 200_000))}}})
---
> +		to.entry.Send(&wire.Return{Ticket: to.ticket, Frame: &wire.Reply{Cards: [][]byte{make([]byte, number("PAD", 200_000))}}})
167c167
< +				relays: map[host.Link]bool{}, padded: map[way]bool{}, claims: map[wire.Claim]*wire.Forward{}, boasts: map[transfer]int{},
---
> +				relays: map[host.Link]bool{}, padded: map[way]bool{}, claims: map[string]*wire.Forward{}, boasts: map[transfer]int{},
```

## `fault-positions-start-again`

After a restore it sends as many messages as its stored position, so that the new mail passes that position. Positions now leap to the time in microseconds, so it
tried to list 10¹⁵ messages and used up the machine's memory. The copy sends at most 1,040, and checks instead that they have passed the stored position. Its verdict is unchanged.

```diff
45c45
<     stored, new = cursor, deliver(cursor + 40)  # enough to pass the stored position
---
>     stored, new = cursor, deliver(min(cursor, 1000) + 40)  # enough to pass the stored position, unless that is a time
46a47
>     need(places[-1] > stored, "set-up: the new mail has not passed the stored position")
```

## Blank stores no longer save mail

A store that [does not know who is revoked](bugs/new-owners-vouched-for-revoked-phones.md) now takes no mail. These had mail saved on such stores, in a network of one cell.

| Script or test | Change |
| --- | --- |
| `mail-disk-copied-to-stand-in-overwrites-saved-mail` | The third relay runs for 10 s before the later mail is sent, and tells the other two who is revoked. That mail is still on their new stores alone. |
| `TestMailSavedWithoutTheVolumesArrivesAfterAMerge` | Likewise, the third relay is killed after it has told them, and not before they start. |
| `TestMailSavedOnNewDisksIsMissedUntilTheyAreMerged`, `TestAMergeOnlyReadsAndCanBeRepeated` | The last desk republishes before the later mail is saved. |
| `TestOwnersThatNeverSawALostPhonesCardStillRedirectItsMail` | It waits for `saved` after `republish`, and not before. The owners still never see the card. |
| `TestALiarCannotHideThatItsCellDeliversNothing`, `TestTheOnlyCellIsLostAndKeepsARevokedPhoneOutUntilADeskRefillsIt` | They required `saved` before `republish`, and now forbid it. |

`TestMailStaysProtectedAfterARosterFromTheFuture` failed on 6 of 16 seeds at 17cefac5, and this change moved its own seed among them. It passed only if its next message was
sealed before an ack had reached the sender, which then asks for a new grant. It now holds that ack back, and passes 24 seeds of 24.

## A phone's clock alone no longer passes time

`TestAFileThatShowsAsLostPassesAFullQuota` made a phone give a file up by booting it with a fast clock, which is [the fault L6](bugs/a-fast-clock-at-boot-erased-timed-mail.md).
Its home relays' clocks now move by the same three days. What it asserts is unchanged.

## `bug-known-new-phone-loses-mail-that-its-backup-could-open`

Its opening asks that `use_old_backup` take whatever step [the fix](bugs/a-new-phone-could-not-open-saved-mail.md) adds. The copy in `cases/` runs `recover` at the new phone, and no longer
looks in a second folder. Its faults and its verdict are unchanged.

## A silent copy may only be asleep

`TestTheLivingCopyIsAskedAboutAFileAsSoonAsItHasTheMail` and `TestSeveralDeadCopiesDoNotEachKeepTheLivingOneWaiting` required a file to be given up within 80 to 210 s of the silence of the copy that awaited it.
That [deletes the file of a laptop whose lid is closed](bugs/a-standby-gave-up-the-first-laptops-file.md). They now require the living copy to be asked within the same limits, and to give the file up once
its clock shows the next day. For the same reason the simulation does not require `delivered` for such a message while the device warns of a copy (`leavesFileToCopy`).

## Order and repeats after a restore

| Test | Change |
| --- | --- |
| `TestAnOwnerThatListsWhatItDoesNotBringIsSoonAway` | It required [the short wait that reordered mail](bugs/one-owners-list-was-waited-for-too-briefly.md). Its successor requires 45 to 55 s, and none for the next name. |
| `TestNoGapIsSuspectedWhereTheOwnersKnowThatThereIsNone` | Owners [cannot know that](bugs/a-gap-in-a-camp-went-unreported.md). Its successor requires exactly one gap, marked `unsure`. |
| `TestAWaryPhoneWaitsForTwoOwnersThatAreLinkedThoughTheyAreSlow` | The first owner replies once more, since its reply is 30 s old. |
| `TestPositionsAreVoidIfMailCameBeforeTheSign` | The sign comes 6 s later, since mail now waits for a second greeting. |

## Skipped keys are kept twice

`mail.db` now has [two copies of every skipped key](bugs/one-lost-file-lost-waiting-mail.md), so four tests of its size allow twice the bytes for those keys: the three `TestTheKeysOf...` of `endpoint/grants`, and
`TestAFolderGivesBackTheRoomOfDeletedMail`. None of them has a fault in it.

## Tests of the desk and its console

| Test | Change |
| --- | --- |
| `seized.txtar` | `status` must name the loss, and not a `publish --wait` that [ends after 2 s](bugs/tests-that-failed-by-chance.md). |
| `TestASeizedFolderGivesAwayNothingDeletedOrExpired` | Its limit against a hang starts again with each send. |
| `TestAnOfflinePersonIsStillKnownAfterANewCellTakesHerMailbox` | It requires the same sighting, [worded as the former relays'](bugs/console-showed-guesses-as-facts.md). |
| `TestThePagePutsBlockedBridgesFirst` | It was fed verdicts. `TestTheOnlyBridgeOfAGateIsSeenToBeBlockedEvenOnAPhone` requires the same order of real gates. |

## Camps

| Test | Change |
| --- | --- |
| `TestPouchesLeaveATextThatIsTooLongFreeToCancelAndSayWhatWaits` | It required [the wait for a link](bugs/a-long-text-never-crossed-by-pouch.md). `TestATextThatGoesInPartsSaysSoAndIsFreeToCancel` has the same steps, with texts of 4 MiB and the new reason. |
| The simulation's audit of blobs | Like that of letters, it rests while `Skip` has every machine asleep. A trip of five days took 40 s without that. |

## Tests of teams

- In the random tests, a user now answers each [change in doubt](team-evidence.md) before the lists must agree. A doubt fails the run unless one of its changes has a lost key or a dismissed signer. The model has that answer as a step.
- A restored manager's `team set` is now refused without the present list. The tests that set one at once require that refusal, and then accept the old list (`acceptOldList`).
- `TestAReplacedMemberGetsTheListsOfAllItsTeams` counts one more team, which now comes without a post. The page's test of a staff list now presses "Save".

## Bridges

| Script or test | Change |
| --- | --- |
| `bug-known-restored-phone-is-cut-off-with-no-block` | Its opening asks for the user's answer at the marked line. The copy runs `driftwood bridge direct` there. |
| `bug-ways-second-desks-pass-forgets-only` | It accepts a refusal only if `passes/amina.pass` is absent, but its own set-up leaves the first phone's pass there. The copy deletes that first. |
| The simulation's `exile` | It cut a restored phone off from its bridges, and required it to call a relay, which [it must not do by itself](bugs/a-restored-phone-was-cut-off-with-no-block.md). The phone's user now allows that. |

`TestRandomForgeriesRemoveNobodyFromATeam` is new, and does not check that nobody comes back: one doubt can hold a forged removal and a true one, and a manager who declines it restores both people. It sends forgeries only while no link is cut, since a removal that is saved before the dismissal rightly counts. The two older random tests keep that check, and forge under cuts too.

## A backup now hears of cancels

Ten tests in `send_cancel_test.go` and `send_late_test.go` required a restored backup to send what its lost store had cancelled, which is [the fault L14](bugs/a-backup-sent-a-cancelled-message.md).
That is still right when the relays have no mark of the cancel, so their relays now hide those (`hideCancels`). What they assert is unchanged.

## Disks that stall together

`TestACellKeepsItsRateWhenAllItsSyncsGetSlow` left stalls to chance, and so passed or failed by its seed once acks waited for a disk. It now has no disk stall, and then one all the time, under the same load and limit.
Stalls of several disks at once are [an open bug](bugs/senders-pause-while-disks-stall.md), with a test that is expected to fail.

## Two tests of short wakes passed only by their seed

`TestShortWakesOnAThinLinkShowSavedBesideASilentRelay` failed with 7 seeds of 10, and the wakes of 8 s in `TestALongTextKeepsItsPlaceOverShortWakesOnAThinLink` with 3.
Ten more bytes in a letter left those odds about as they were, and moved their own seed among the failures. Both faults were already open for other links and wakes.
So both keep their limits, try up to 60 seeds, and are expected to fail. `sendCancelledTextFromBackup` now calls `hideCancels` too.

## Smaller changes

The reviews of [stores](review-of-changed-checks-stores.md), [ways](review-of-changed-checks-ways.md), [order](review-of-changed-checks-order.md) and [the rest](review-of-changed-checks-last.md) have checked these.

- Four tests relied on a full disk erasing a lost phone's mail ([what replaces them](bugs/passing-full-disk-erases-a-lost-phones-mail.md)).
- A storm no longer begins by turning a relay hostile in a cell that has lost a disk and is not yet safe, and its operator no longer writes off files that only failed for a while ([why](bugs/four-seeds-of-moves.md)).
- `TestOneCellThatIsDownStopsNoEnrolmentElsewhere` now holds only with four cells or more, under another name ([why](bugs/a-lost-cell-took-a-name-with-it.md)).
- The simulation's check of order skips a message that its sender gave up, and its audit of blobs rests during `Skip`.
- The tests that 652472a2, 6ae5f026 and 2d0db6e3 changed. Two tests of short wakes, and the stall of several disks at once, became expected failures.
- The test of a stolen phone's newcomer now posts as package `device` does, after a catch-up. `TestARevokedKeyRemovesNobodyThroughAMembersPhone` has the manager decline last, since her answer now reaches the member.
  The random tests of teams judge a doubt about a newcomer by the changes of its signer, under the same rule as any other.

## The rule of places

| Test or check | Change |
| --- | --- |
| `TestASavedBodyIsWaitedForOnTheThinnestLink` | While the third owner is down, the liar now admits that it has the body, and sends none. A liar that denies it then [cannot be told from a trickle](bugs/a-liar-trickles-an-unsaved-body.md). |
| `TestADateThatWasGuessedTooHighIsForgotten` | It required `saved` for the date that was too high. It now forbids that, and requires it for the new letter. |
| `TestATextInAFolderThatIsPutBackByHandIsMarked` | As an open bug it asked for `late`. It [accepts `order_unknown`](bugs/a-backups-text-passed-for-new.md). |
| The simulation's `checkLate` and `checkGap` | They [allow true marks and gaps](bugs/checks-forbade-true-marks.md), and `may_repeat` at a replacement or before a second greeting. |
| The model of letters | The world with a fast clock and a lost sender was a limit that reordered mail. It must now keep the order, and may call a message `late` needlessly, since that model has only one mark. |
| `wrong-good-position-called-void`, `lib/record_rig.py`, the audit's reader and `TestAPositionStaysGoodHoweverManyLaterMessagesGo` | They go on by cursor, since [a position and an id no longer do](bugs/a-position-and-its-id-recurred.md). `TestAPositionWhoseMessageTheFirstReleaseDeletedStaysGood` gives the position alone. The simulated script may be refused an id, and may never skip. |
| The simulation's `read` | It allowed any `late` repeat from a restored sender at a new phone. It now needs a lost cell, a file that may be open, or an ack that fewer than two owners had. |
| The simulation's `checkOrderByName` | It accepts `order_unknown` in place of `late` where the letters' times do not show the order. `clocksHideOrder`, which accepted no mark at all, is gone with its two tests. |

## A roster no longer voids the tries that are under way

`TestABreakVoidsTheTriesThatAreUnderWay` required any new roster to begin a dead relay's 13 s again, which is [the bug](bugs/rosters-in-a-row-kept-mail-from-saved.md). Its roster now adds a silent relay, under the same limit.
Two expected failures that tried seeds until one failed, for 300 relays and for wakes at 8 kbit/s, passed all their 8 and 60 seeds. They keep those, though seven of the eight need the tag `long`.
`TestAPostIsNotRepeatedIntoALinkThatFell` is gone, since the same scenario now passes under the stricter limit of a minute.
- `cases/lib/record3_check.py` lets a `help` stand whose row has the later `safe` of a phone that was then replaced, [as the manual says](bugs/new-phone-ends-a-call-for-help.md). It still catches all 30 planted faults that apply.
- `cases/bug-client-text-given-up-is-awaited-for-ever` required that the phone has no warning at all. One that is alone in a camp for long enough rightly says that it may be cut off. The script now reads the warning about pouches.
- `TestJourneys` allowed one trip more than it stated, and passed over a text that relays no longer held, or that had also been sealed for a former phone. It no longer does. It also gives texts up now. The simulation does not wait for such a text unless it was saved, and lets it be refused unless two relays hold it.

## Checks of a device's folder

| Check | Change |
| --- | --- |
| `bug-ops-upgrade-needs-more-than-the-stated-room` | It leaves 528 KiB, where it left 256, since [the manual was wrong](bugs/upgrade-needs-more-than-the-stated-room.md). [A review](review-of-changed-checks-last.md) has checked this. |
| `TestAFileThatIsAwayKeepsItsRowThoughTheDamageIsForgotten` | It required the row to go, which was [the bug](bugs/a-week-gave-up-mail-that-was-away.md). |
| `TestABackupWithDamagedKeysIsNeitherKeptNorRestored` | It spoils both copies of the identity, now that there are two. |
| `TestARestoredRecipientSaysWhichPhotoItMissed` | Relays now set that file aside. Two tests in `relay/standby_files_test.go` check that its room is given back. |
| `TestAPhoneThatDeletesItsMailHasRoomForMore` | It pauses before it deletes, so that the simulation's reader has seen the mail. |
- `TestBusySendersGoInOrderAfterABriefStallAndShareAfterALongOne` now wants the lone letter first, and not third. [A quiet sender has a longer head start](bugs/tests-that-failed-by-chance.md).

## A missed file may be set aside

In `TestALostStoresAnswerToOneClaimDoesNotLoseTheFileOfTheNextMessage` the owners now say that they lack the file, since it is lost only then. What it asserts is unchanged, as [a review](review-of-changed-checks-last.md) has checked.

## A guess proves no place

- `TestASlowClockDoesNotMakeARestoredPhonesTextLate`, and "the first guessed" in `TestOnlyTheRelaysTimeOrdersTwoStoresThatBothBrokeOff`, now require `order_unknown` on a guessed letter that is in order. [It looks the same as one that is not](bugs/guesses-passed-for-proof-of-order.md).
- The model of places follows that rule, and has a sender that never finds out that it went back. A backup's earliest time is no longer among its rules, since such mail is always marked.
- The simulation [no longer takes every `Shown` for the answer to a greeting](bugs/a-new-phone-trusted-its-senders-question.md). That allows `may_repeat` in more runs.

## Acks of a fast clock

`TestAnAnswerOfAWrongDayDeletesAndIsKeptOnlyIfALetterNamesIt` required an ack that is dated three days ahead to be dropped, which is [the bug](bugs/a-fast-clocks-acks-last-an-hour.md).
It now requires that one to be kept, and one of 40 days to be dropped. A second reader compared its cases with the fix, and agrees.

## A team command does all or nothing

- `TestAnUpdateUndoesNoChangeThatItsUserCouldNotSee` and `TestAnUpdateNamesNoRemovalThatItOnlyFetched` let such an update succeed in part. They now [require its refusal](bugs/a-team-command-did-less-than-it-was-asked.md), and the same list as before.
- `TestALateRemovalOfSomeoneWhoWasAppointedMeanwhileIsAskedAbout` required [the bug](bugs/a-late-removal-loses-to-an-appointment.md). Its successor requires the removal.

[An independent test](check-of-teams-after-4.0.0.md) has reviewed these.

## Scripts that were retired or deleted after 4.0.0

These are retired, since [their whole subject is gone](old-programs.md). Commands now refuse a running program older than 4.0.0, which `TestNoCommandWorksThroughAProgramThatIsTooOld` shows.

| Script | Its subject |
| --- | --- |
| `bug-ops-a-fetched-backup-is-overwritten-beside-3.0.0`, `bug-ops-backups-pile-up-beside-a-running-3.0.0`, `bug-ops-new-passphrase-keeps-the-key-beside-a-running-3.0.0`, `bug-ops-remind-fails-beside-a-running-3.0.0`, `bug-ops-upgrade-says-done-beside-a-running-3.0.0` | commands beside a running 3.0.0 |
| `bug-ops-restart-lets-a-script-upgrade-early`, `bug-ops-upgrade-calls-relays-from-a-phone-with-only`, `bug-ops-packaged-service-ignores-the-cards-copy`, `bug-ops-late-device-never-changes-over`, `bug-ops-service-never-changes-over-without-udp` | the change-over, and `upgrade --when-ready` |
| `bug-ops-undelivered-fails-before-the-switch` | a command beside a running 1.0.0 |
| `bug-mail-move-from-old-relays-saves-nothing` | a move from relays of 3.0.0 |
| `bug-ops-old-mail-waits-for-relays-that-are-gone` | the wait for old acks |
| `upgrade-under-load` | an upgrade from 3.0.0. `UPGRADE_FROM=DIR cases/load` does that from any release that this one talks to. |

Another 152 were [deleted, since a Go test has their fault](quick-ci.md#the-cases). `load-and-check-3`, `load-and-trace`, `load-and-repeat` and `load-in-a-camp` are now `load`, with these changes:

- The checker also takes a message for one that `recover` brought if its position lies between those before and after that call. Before, the rig had to see it within 2 s of the call.
- The rig ends `inbox --follow` to upgrade a device, and now starts it again from its cursor. The check of what it printed is unchanged.
- The causes that only a camp can give are accepted only in a run with a camp. So a run without one is judged as `load-and-repeat` judged it.
- An order's file is read again at the end, like any other. A thread of the rig that fails, or a run without arrivals, fails the run.

## False marks

[A second reader](second-look-at-marks.md#the-checks) found four of these looser than the new rule needs, and tightened them. The others are as strict as that rule allows.

- [No phone's clock earns `late`](order.md#no-clock-earns-late). So `TestOnlyTheCancelledTextThatABackupSendsIsMarkedLate` requires `order_unknown` where the sender had rebooted, and so does `TestABackupsTextIsMarkedThoughTheRelaysNeverTimedIt`. The model of places excuses fewer runs.
- For the same reason `cases/bug-known-old-order-comes-again-as-new` takes `order_unknown` on the old order, except in its control. Its steps are unchanged.
- `TestASavedBodyThatALiarDeniesBesideASilentOwnerKeepsItsPlace` has [a link that really is thin](bugs/a-liar-trickles-an-unsaved-body.md). The expected failure of that name only spaced its chunks out.
- `TestANewPhoneSoonHearsOfStrandedMailThatItsOwnersGetLate` is gone with [the polling that it tested](bugs/hasty-burns-and-a-move-delay-a-gap.md). It handed over no mail, and two tests with real burns keep its limit.
- The test of [a thin start](bugs/a-thin-start-earns-a-mark.md) now requires the stated limit, and no mark on later mail.
- The simulation's `fillsUnprovenGap` takes `order_unknown` in place of `late`, but only on a message that came in a letter which no relay timed.
- The simulation [is told which messages a recovery took](bugs/the-check-missed-a-recovered-message.md).

## A new phone's gap for old mail

`TestAReplacementIsWarnedOnlyOfOldMailThatIsNotSentAgain` required no gap once a sender had written, which [hid a loss](bugs/an-old-backups-mail-passed-for-whole-and-in-order.md). Its successor requires exactly one, marked `unsure`.

## The load's checker follows erasing

`delete` now erases a text that is on its way, and a post expires from its first delivery, so the checker failed every run on the old rules. `cases/lib/check/erasing.py` checks the new promises in their place.

| Old rule | Now |
| --- | --- |
| A deleted message is in no listing and no backup. | It may be listed only as `erased` and not delivered, and neither its text nor its file can be read. Deleting a saved text must succeed. Nothing is erased without cause, and a backup may lack what was erased. |
| No undelivered message is deleted. | One that is deleted must arrive, under the same rules as any other. |
| `abandoned` needs damage or a user's word. | Or the message was erased and its recipient has lost a store. That recipient must then name a gap. |
| A sender erases a copy only its life after that copy's delivery. | Or after another copy's. |

New checks: a relay that was destroyed before its burn is never safe to destroy; a team call does all that it was asked or, with `team_changed`, nothing; and with `FAULTS=timers`, a timer covers every later message both ways. Twelve new planted faults test these.

The tracing of limits was given ten more causes, which [a review](#a-review-of-those-rules) then narrowed. The checker of `load-and-check-3` allowed the first four with no cause at all.

- Mail came again, marked, since its cell was down as the first phone took it, or `doctor` ended that phone's links. A lost ack took 4 to 12 s to be given again in the simulation.
- A cancel was not heard of, since its folder was cut off or ended within 1.5 s. That was accepted only in a camp.
- A copy lacks a file that the other copy fetched, though the sender's damage had it counted as damage.
- A saved message went back to `queued`, and was then abandoned as erased.
- A file is `lost` whose sender gave its message up before it was saved.
- A message is `late` though its sender never changed, since that had given it up or erased it. That too was accepted only in a camp.
- A phone that still runs 4.0.0 lists the notice of an erased message as unreadable.
- A new phone has an `unsure` gap from a sender that has abandoned an erased message to it.
- A file stays in a folder that was emptied, for each long text whose sender was lost while it uploaded, and whose gap is named.
- An unread count includes unread mail that the device names as lost to damage, as it does until that is deleted or marked read.

The rig of an upgrade failed when a cell was retired meanwhile, and was so slow that the load ended before any device was upgraded. It now upgrades the cells side by side.

### A review of those rules

A second reader held each clause against the manual, and judged the 29 kept records before and after. No new load ran.
Only the unread count changed a verdict. Seeds 950111, 950121 to 950123, 950125 and 950126 still pass, and **950124 now fails**.

| Clause | Verdict |
| --- | --- |
| A deleted message is listed as `erased` | Promised, and kept. |
| A backup may lack what was erased | Too wide, since an erased letter must still be offered. It must now have been delivered. A position that was itself deleted is still exempt, as before. |
| An undelivered message is deleted | Promised, and kept. The check of losses still judges it. |
| Erased, then `abandoned` | Too wide: any replacement in the run excused it, and any gap from that sender named it. A new phone must now come no earlier than a minute before the send, and a restore or damage no later than a minute after the abandoning. A gap that was listed before the send no longer counts. One gap can still stand for several texts. |
| A copy expires after another's delivery | Promised only for posts, and now accepted only for them. Where no event was seen, an arrival stands for the delivery, which can be early. |
| Mail came again, as its cell was down | Promised, but any brief outage excused it. The outage must now last until about 12 s before the folder's end. |
| Mail came again, after `doctor` | Within the threat model's lost ack, and kept. The 12 s are measured, and not promised. A new phone must mark the repeat, and a restored one need not. |
| A cancel was not heard of | Promised, but too wide in the same way, and narrowed in the same way. |
| A copy lacks a file that the other fetched | Promised and narrow, and kept. |
| `saved`, `queued`, then abandoned as erased | Promised, and kept. The rule for `abandoned` judges it too. |
| A given-up message's file is `lost` | Promised. It now needs the user's own call to give up. |
| `late` on an abandoned text | Too wide, here and in `check/repeats.py`, since a recipient waits for a saved text. A user must have given it up before it was saved, or `recover` must have brought it. In the records, every such text is one of the two, or has an older cause. |
| 4.0.0 lists the notice as unreadable | The protocol's rule for unknown kinds, and kept. |
| An `unsure` gap for an erased message | Promised, and kept. |
| The start of a lost sender's long text stays | Promised for four days, and kept. The record does not name the files, so only their number is checked, and one could stand for an unerased file. |
| An unread count includes lost mail | **Promised nowhere, so it is removed.** The count is [wrong](bugs/damaged-mail-counts-as-unread.md), and seeds 950104, 950107, 950108, 950112, 950124, 950203 and 950301 fail on it. |

Seeds 950101 to 950103 and 950401 show a deleted message in a backup under either checker. Their rig did not yet record `erased` there, so they cannot settle that.

## Deleting on a small disk

`TestFromAnyStateOfASmallDiskDeletingWorksAndMailThenMoves` failed under load, since deleting through a position now names the mail that has yet to leave, where 4.0.0 passed over it.
It takes that one refusal, and now also requires that every delivered message is gone. Its steps and seeds are unchanged. [A second reader](second-look-at-marks.md#the-checks) agrees.

## A disowning cuts a phone off

In load 960104 a phone took four messages 0.1 s before a roster disowned every enroller. Its card was void until it was wiped 2 s later, so their acks never left, and `recover` brought them again.
That is the threat model's lost ack, which no mark can show. The checker knew a revocation as its cause, and not a disowning. It now accepts one that is published within 1.5 s of the taking, if the folder ends before its adoption.

## An order that never left its store

In load 960108 an order was queued for a revoked name, and was lost with its sender's store. The next store's repeat was refused under an expired roster, and the script went on to a later order. A third store sent the first one afresh.
The checker took its place from the send that had never left, of which neither end could know. It now goes by the first send that was seen saved, or whose id arrived anywhere.

## A courier that the upgrade passed by

In load 960204 a courier was started with 4.0.0, six seconds before the rig's last step of the upgrade, which restarts no courier. It then refused to delete a saved text, in the words of 4.0.0.
The checker held it to the new rule. It now goes by the time at which a courier was started.

## The start of a long text, with no gap

In load 960113 a phone was replaced while it uploaded a text of 1.1 MB, which was never saved. Its recipient still had 168 kB of that after deleting everything.
Such a part goes after three days (`TestPartOfABodyWhoseSenderIsGoneIsErased`), and the checker knew it as a cause, but looked only at senders with a gap. No later mail had passed this text, so there was none. It now looks at every sender that lost a folder.

## Four limits that the load called faults

| Load | What happened | What the checker now asks |
| --- | --- | --- |
| 960114 | A folder was copied with a queued message. One copy cancelled it, and the other sent it. | It knew this cause only in runs with a camp. It now knows it in all. |
| 960121 | A phone took an order's text, and was restored to before it while the file was still going up. | That is allowed only if the restored folder reports a gap from that sender, and the sender shows the file as `lost`. |
| 960122 | A phone took a text eight seconds after its last backup, and was revoked before it had the file. The sender had been restored. | That is allowed only if no backup can have had the key, the sender's folder is gone, and the new phone reports a gap. [A review](review-of-changed-checks-5.0.0.md) took this out again. |
| 960124 | `recover` brought a text that its sender had erased and given up, marked `order_unknown`. | It allowed `late` for such a text, and now allows this mark too. |

## An ack that stayed on a stick

In `Erasing` 9620130 the sleeper took a timed post from a stick, and wrote its ack there. Nobody carried the stick again, so the sender rightly kept the text. The scenario counted the post's life from that ack.
For the sleeper it now counts only an ack that has reached a relay's disk, or was given nearby.

## An answer that says it is not on disk

`Moving` 91900020 reported a relay that vouched for a letter before it was on its disk. The relay had started on a failing disk, and had answered under the version `NotOnDisk`, as the protocol says.
The check read only the items. One reader proposed that it is at fault, and a second confirmed in `stillOwed` that the giver ends its round on that version and confirms nothing. The check now skips those answers alone.

## A thief's `--only` is refused, and he is told so

`v5-ops-a-thief-of-the-root-keeps-every-device-with-one-deal` required his `bridges deal --only` to exit with 0. It now exits with 1, since [the phones do not obey](who-may-close-a-way.md).
The copy takes any exit status there, and requires that both phones hold his three bridges. The fault and the verdict are the same, and the copy fails on 5.0.0.

## Saved is for a person

- `Households` requires each saved text at every device that had joined, whether or not its sender lives, and no longer waits a week. A new device may have old mail only if that was not saved when it joined.
- The simulation's `On` stops waiting for a device that the scenario destroys during the call. `Households` seed 8320284 destroyed a sender at `saved` while it was answering the roll call, and then waited for its disk.
- `cases/lib/check/people.py` no longer excuses a device that its sender did not know. A lost sender's message is owed once it was `saved`, or `delivered` and not `unsaved`.
- `cases/lib/check/promises.py` accepts `late` behind a later text from her other device.
- `TestATextDoesNotWaitForAPostToMany` requires half the post to be unsaved, and not one member's letter, whose turn is drawn at random.
- `TestKnownARestoredSenderGivesANewDeviceNoOldMail…` adds the laptop after the backup, which would otherwise have its copy.

## A block on his laptop now holds on his phone

`v5-record-a-block-that-is-undone-costs-the-timer` waited, as set-up, for the phone to take a timer that came while the laptop had its sender blocked. [Her devices now share blocks](who-gets-her-words.md#blocks), so neither takes it until the undo.
The copy, which is on the project's own rig, waits for the notice to be delivered. The fault and the verdict are the same, and the copy fails on 5.0.0.

## Two calls of one number

In `Outages` 39 at c588ea74 a liar replayed two `RollQuery` frames of one number on one link, for versions 1 and 2. The relay rightly called version 2 current, and `watchRoll` took that for its answer on version 1.
It now counts: each true call earns one answer that says "current", and any other such answer fails. With the relay's test of version and expiry taken out, it fails 6 of `Random`'s first 25 seeds.

## Eleven checks that were left too loose

An independent review found them, and all are tightened. These are the changes to `Households` and `Erasing`.

- `Households` let a new device have old mail for ever after its sender's restore, or while any recipient was unsaved. It now goes by when the text was saved for that device's person, and notes that time again after a restore. The sender's own devices still go by the last recipient.
- `Erasing` demanded a long text that had rightly come again as `incomplete` (83102009, 83102381, 83105219). The excuse for that now also requires the text's ack, as `showsText` does.
- `Erasing` awaited the end of a post's life under an expired roster, where its sender asks for no ack (83104104), and was then changed to renew first. It now checks the senders whose roster holds, renews, and checks all.

The new checks pass the default seeds, but were not shown to catch a planted fault. Two fresh seeds fail under the old checks and the new alike, around d42e4a9c, and nobody has traced them.

- `Musters` 18450032: for over 75 minutes a dispatcher's device showed three earlier lines of hers with her call, which her phone did not.
- `Households` 18430080: a restored phone gave her new laptop a text that it had called `saved` before its backup, and two minutes before the laptop joined. It has since been [traced and fixed](bugs/copies-for-revoked-devices-misled-their-sender.md).

## What the checker of `load-mixed` was taught

`cases/load-mixed` is the independent load of 5.0.0, with its checker. The commit that added it changed no rule: on a kept record both print the same cases.
These changes came afterwards. `PLANT=1` sees all 29 of its faults, of which four are new and guard these rules.

| What the manual now says | The rule now | Stricter than before |
| --- | --- | --- |
| A text that a later one from her other device has overtaken is `late`. | That mark is no fault if such a text is ahead of it, and had not been stored before this one was asked for. | No. Any other `late` still fails. |
| A delivered message is `unsaved` until each copy is saved. | A lost sender's message with that mark is owed only to the devices whose copies it had called saved or delivered. The rig's listings now keep the mark. | No. A `delivered` without the mark is owed to all, as before. |
| A block holds on all her devices. | A device may go by a choice made on another. It must, once it shows something that she wrote there afterwards. | Yes: such a block was not checked. |
| Mail enters the inbox when its block is undone, marked. | It may have one new position, if the old one was never in the inbox and is gone. It must be marked, and an acceptance must have been made before it entered. Its place among its sender's mail is not judged. | Yes: at rest no mail may stay out after an undo. |
| A blocked person's timers wait. | A device whose user may still block the last setter need not have his timer. | No. After an undo it must, as before. |
| A device that is found after its mail was erased names a gap. | It may lack such a text, which may be `abandoned`. The text must have been erased before any word of `saved`, and before its sender listed that device, and the gap must be there. | No. With no gap it is still K1. |
| A message to a list starts no conversation. | A search may find one that the outbox lists as not erased (seed 1803312). | No. An erased one still fails. |
| A restored device lacks a file that its lost store had fetched. | That known kind also counts a file that the rig had read whole from the lost store (seeds 9084746 and 6774909). | No. It is still a violation. |
| Mail for a revoked device waits for its next. | That kind now takes only notices, parts of roll calls, and notes to herself. | Yes: a waiting text for someone who has a device is a new kind. |

A call for help is `delivered` once one desk has it, and must ring at the second three minutes after it was made. If a caller is destroyed at that word with a desk's copy unsaved,
the rig now waits those three minutes before its last listing. The rule is unchanged, and failed at seed 8983545, when seats passed a call on only after ten minutes.

The rig revoked what it took for her only device with `revoke NAME`. If her laptop was being restored just then, that was revoked too, and the record did not say so.
Seed 2175572 gave 100 false reports that way. The rig now gives `--only`.

A blocked message can be deleted with its conversation between two looks of the rig. That allowance now covers a block made on any of her devices.

## Four excuses of `load-of-people` (K65)

| It excused | Now |
| --- | --- |
| An unmarked repeat at any later folder whose forerunner may have lost its ack | Only at a folder that was copied or put back by hand. A restored or new phone marks all older mail. |
| Any lost file of an inherited message at a restored device | Only a file that a lost store was seen to have whole. |
| A missing file whose sender ended without showing `saved` | Not if it had shown `delivered` without `unsaved`. |
| Any mail that waits for a revoked device, and any error in a log | No text may wait, and an error is a fault unless a disk was hit. |

Two excuses stay, since they are beyond the promises: a whole cell that is lost together with the sender, and a cancel that never left a lost store.

## A repeat behind a message that has no time

`Random` 20100828 and 20101215 at a4ce34ba, and 910068 at 1d756b56, failed with "received one message after another". In each, a message that a lost store had shown came again,
behind a later one, marked `order_unknown`, where the check demanded `late`. The marks are true, and [nothing could earn `late`](order.md#no-clock-earns-late):

- In 20100828 and 910068 no relay had timed the later message. `isMarkedBehind` takes `order_unknown` only then.
- In 20101215 the later one came out of the lost phone's backup, which has no time of writing. The check takes `order_unknown` there only if the recovered message has that mark too.

Every other condition stays, and an unmarked message still fails. 91001079 was a real fault, a recovered message with no `may_repeat`. It passes at a5dfec4e with the fix of 745004df.
