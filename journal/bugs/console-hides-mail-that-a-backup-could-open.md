# The console hides mail that a backup could open

It mattered since `recover` was added.

**Who found it.** An independent test of the console.

**How it shows.** Two texts are saved for a lost phone, and their sender is away. Once the phone is replaced, "Mail waiting" goes from 2 to `none`, though `recover` then fetches both.
If the sender sends them again and the second phone is revoked too, `revoke` counts four.

**Cause.** A relay counts only the mailbox of the key that holds the name or, if none does, adds up those of all its keys.

**Fix.** It adds up all the name's mailboxes, less the letters of former phones whose messages have been taken or are in another of them.
One request looks at 1,024 such letters. Any more, and converted ones, count as waiting, so the figure errs upwards.

**Test.** `TestAFormerPhonesMailCountsAsWaitingUntilItIsSentAgain`.

**Script.** `cases/bug-ops-console-hides-mail-that-a-backup-could-open`.
