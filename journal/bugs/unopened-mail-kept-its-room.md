# Mail that nobody would take filled its mailbox for good (it still takes disk)

Covers the second half of K31.

**Who found it.** The simulation's thieves.

**How it showed.** A stolen phone leaves letters whose header does not open, or whose predecessor never comes. They counted against the mailbox for ever, so four such phones
left every other sender only its share. Revoking them freed nothing.

**Cause.** Only an ack gave room back.

**Fix.** Mail from a key that has ended, or whose card is void, no longer counts against a mailbox's quota. It cannot grow, and its sender's quota bounds it.

**Cost.** A mailbox can hold its quota and a sender's quota for each ended key. The floor on free disk still holds.

**What is open.** The letters stay on the relays' disks, and a thief's claims on blobs still count. No discard was built, because every rule for one deletes saved mail or misses the thief:

- A recipient cannot tell a thief's header from one in a newer form. Release 2.0.0 sees today's in just that way, and gets the mail after its upgrade.
- A missing predecessor may be at a relay that is cut off.
- To discard only a header of a known form that does not open is safe, and a thief would use the other two.

**Tests.** `TestMailThatNobodyWillTakeLeavesItsMailboxWhenItsSenderIsRevoked`, and `TestKnownMailThatCannotBeOpenedGivesUpItsRoom` for the disk.
