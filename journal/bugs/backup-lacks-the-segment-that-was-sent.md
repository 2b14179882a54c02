# A backup lacked the segment in which its mail was sent (open where two causes meet)

Covers mail-first-texts-in-a-backup-repeat-to-a-replacement, mail-cancel-after-a-backup-repeats-mail-to-a-replacement and mail-backup-from-before-a-salvage-repeats-texts. Also mail-two-cancels-repeat-a-text-to-a-replacement.

**Who found it.** An independent load check of the core, on the real programs, and an independent test of the endnotes.

**How it showed.** A sender is backed up with texts queued, delivers them, and is restored after their recipient's phone is replaced. The new phone got them again, under their old ids. Nothing was lost.

**Cause.** A recount could ask only about segments that the backup names, or that a later header lists as runs of those.

| Case | Why the backup could not name the segment | Fix |
| --- | --- | --- |
| The texts were the first to that name. | It has only the draft. The id follows from that and the old phone's card. | The sender offers a stand-in. The owners show their last acks, and the entry relay adds the earlier phones' cards. If a header shows that the draft went to one, it is sealed so again, and an ordinary recount follows (`send/drafts.go`). |
| An earlier text was cancelled after the backup. | The later ones moved to a segment with a fresh draft, since no number may serve two texts. | That segment's header has a note among its runs: the old runs, the cancelled messages, and how many letters moved. A recount delivers what the note accounts for, and still sends the cancelled ones (`send/moves.go`). |
| The store was salvaged after the backup. | The mail took a new chain. | An endnote follows it. It lists the old runs only as far as each letter is acknowledged, or is sent again with that letter's own id (`send/salvage.go`). |

**Cost.** No frame changes. A restored sender's drafts wait for one answer from two owners, if the name's serial is above 1 or it has an ended key. After a cancel, later headers carry up to 13 more entries of about 5 bytes,
and so look back on as few as 51 runs, not 64. Relays can see from them that something was cancelled. A stream's row and a draft's each gain a list. A salvage adds one automatic message for each name with waiting mail.

**What is left.** Each of these repeats mail, and loses none.

- First texts that a cancel or a salvage also moved. A draft has no run to list, and the first header to a name has no runs on the wire. That needs a new wire version.
- First texts, through an entry relay of 2.0.0, which adds no card.
- Mail behind a row that the salvage lost, or behind a message whose file was damaged. After a salvage, also mail that had been moved before, or written without a card.
- A message with a file, after a cancel or a salvage, as [after two replacements](restored-sender-after-two-replacements.md).
- A text that was cancelled after the backup, if that backup is restored for two replacements in turn (mail-cancelled-text-of-a-backup-goes-to-two-replacements, from an independent test on the real programs).
  By reading, the note still calls it owed. No fix was tried.
- A backup that is more than about six cancels behind, since a note keeps 12 entries.
- Texts behind a cancel, if the last cancel that moved any was of a message that the backup lacks, and the old phone did not get all that it moved.

**Dropped.** Owners that add the card themselves: an entry relay of 2.0.0 would drop their answers. A card with every such answer: a device of 2.0.0 does not allow for the bytes.
A plain endnote after a cancel: the restored sender would show the cancelled text as delivered, and an endnote to a mistyped name would wait for ever. A blank letter in its place: that seals two texts
under one number. To take any later ack of the old phone as proof: it may be from another backup's store, which never had these texts, and they would be lost.

**Tests.** In `internal/endpoint`: `drafts_test.go`, `moves_test.go`, `salvaged_endnote_test.go`, and `known_backups_test.go` for what is left. `TestNotesOfCancelsLoseNoMail` forks stores and cancels at random, and fails if a recount forgets the cancelled messages.

**A cancel in mid-segment.** An independent test of the fix (`mail-cancel-of-a-middle-text-still-repeats`) found that an owner which had kept an ack of the old segment showed only that, and not the header with the
note. It now shows both if the ack leaves offered letters out. The first tries at a test passed without the fix, since their texts lay in two segments. Test: `TestMailBehindACancelledTextDoesNotComeAgainOnceOwnersKeepOnlyAnAck`.

**Letters that the backup never had.** An independent test on the real programs (`mail-two-cancels-repeat-a-text-to-a-replacement`) found that a note's count includes letters written after the backup.
If those were cancelled, or not yet taken, as many of the backup's own were taken for unacknowledged. A store that has the note's last cancelled message now counts its own from there (`ownMoved`).
`TestANoteDeliversExactlyTheTextsThatTheOldPhoneTook` fails if it counts one too few or too many, and 2,500 seeds of `TestNotesOfCancelsLoseNoMail` lose nothing, against 8 with one too few.
Moving the letters again at the second cancel was dropped, since the cancel of a last message must fit on a full disk.
The same test showed the repeat after two salvages, or a salvage after a cancel or a replacement. That stays: a damaged store may lack any row, and only a letter's own id proves that none is missing.

**Cost on thin links**, from the same test, one run each. A restored sender with drafts to 80 replaced names took 72 s at 32 kbit/s, against 12 s when it repeated them. At 9.6 kbit/s it had finished 8 after 129 s, against all in 60 s.
