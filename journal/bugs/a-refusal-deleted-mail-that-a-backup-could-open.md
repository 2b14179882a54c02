# A refusal deleted saved mail that a backup could open

Covers L1 and T1. **Found** by an audit of the stated limits, and shown by `bug-known-refusal-destroys-mail-that-a-backup-could-open`.

**How it showed.** A phone lost its store, ran for 15 s with an empty one, and was then restored. None of three protected, saved texts arrived, and it reported no gap. Their sender was gone.

**Cause.** The empty store refused the letters, and a refusal deleted a letter at every owner. Its files went 72 hours later. A restored store also took the lost store's refusals for its own,
and would have refused those letters untried. The simulation owed a refused letter to nobody, so it never saw the loss.

**Fix.** A refusal speaks only for the store that gave it.

- An owner moves a refused letter to a second queue of its pair (`relay/mailbox/refused.go`). That queue is compared, handed on, merged and purged with the first, and keeps its claims.
  An owner that has a refusal and lacks its letter now asks for the letter.
- A greeting carries `Recall`, the serial up to which another store may have answered. The owner lets those letters wait again before it pushes any mail. It also recalls a leap in which it finds an answer, so a folder
  that was put back by hand gets its mail in order too. Nothing about a recall is stored, since each greeting repeats it.
- A device refuses a letter untried only if it has tried it since it last went back.
- The letter goes when its message is acknowledged, or when its refusal expires, after 30 days. The day is the refusal's own, so a burn does not start the time again.
- The simulation owes every saved letter, refused or not. It requires delivery if the phone's present store has the key, and a gap if not. Its storms now empty a phone under saved mail, and restore it later.

**Cost.** Refused mail takes disk, and its sender's quota, for 30 days. It does not count against the mailbox's quota for letters; its files do count against that for files. A relay's store has one more table, and the
`Hello` of a device that has ever gone back is up to 8 bytes longer. A relay of 3.0.0 still deletes what is refused, and its refusal passes for a confirmation, or a mixed cell would never settle.
So refused mail is safe through burns only once its cell is upgraded.

| Also considered | Why not |
| --- | --- |
| Leave the letter in its queue, with a flag | Every search for the next letter to push would have to pass over any number of those. |
| Push refused letters again on each link | A thief's gigabyte would cost a thin link for 30 days. |
| Delete them first when the disk is short | A thief who fills a disk could then destroy saved mail. |
| Keep them outside the sender's quota | Two phones could fill a disk by uploading and refusing. |

**Tests.** `TestRefusedMailReachesAPhoneThatIsRestored` (with a long text and a file, through restarts, three burns and a move), `TestARefusedBacklogComesBackInOrder`,
`TestAStoreIsNotSentAgainWhatItHasRefusedItself`, and those in `relay/mailbox/refused_test.go`. With the new checks, the old code failed 1 of 200 seeds of `Random` and `Harsh`.
On the real programs, a cell with one relay of 3.0.0 settled after a refusal and a burn. After its upgrade and a second burn, the restored phone got all three texts and the file.

**A replaced test.** `TestAFileWhoseLetterWasRefusedIsGivenUpAfterThreeDays` asserted the loss. `TestARefusedLetterAndItsFileAreKeptUntilTheRefusalExpires` takes its place.
