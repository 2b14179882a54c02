# A backup lacks the segment in which its mail was sent (open)

Covers mail-first-texts-in-a-backup-repeat-to-a-replacement and mail-cancel-after-a-backup-repeats-mail-to-a-replacement.

**Who found it.** An independent load check of the core, on the real programs.

**How it shows.** A sender is backed up with texts queued, delivers them, and is restored after their recipient's phone is replaced. The new phone gets them again, under their old ids. Nothing is lost.

**Cause.** A recount can ask only about segments that the backup names, or that a later header lists as runs of those.

| Case | Why the backup cannot name the segment | A fix that could work, and was not built |
| --- | --- | --- |
| The texts were the first to that name. | It has only the draft. The id follows from that and the old phone's card, and relays show only the present one. | A look-up could ask for former cards. The sender would seal its drafts to each, and [retire](sealing-again-forgets-the-old-chain.md) them. It needs a new field, and upgraded relays. |
| An earlier text was cancelled after the backup. | The later ones moved to a segment with a fresh draft, since no number may serve two texts. | An endnote could list the old run and the cancelled letters. A recount would then have to deliver letters that are not a prefix of the stream. |

**Dropped.** A plain endnote after a cancel: the restored sender would show the cancelled text as delivered. A blank letter in its place: that seals two texts under one number. To take any
later ack of the old phone as proof: it may be from another backup's store, which never had these texts, and they would be lost.

**Tests.** `internal/endpoint/known_backups_test.go`.
