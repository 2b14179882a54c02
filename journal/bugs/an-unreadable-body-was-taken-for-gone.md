# A restored phone passed over a body that its relays still had

**Found** by `Harsh` 9009434 at 66819eb4. No relay of a cell could read its files for 50 s. A restored phone waited 55 s for a long text,
reported a gap, and took the next message. The long text came after it.

**Cause.** A relay that could not read a blob said just what one says that never had it. A restored phone gives up a body that two owners
lack, since its lost store may have fetched it.

**A wrong guess.** The run was first excused, on the ground that the phone cannot tell the two cases apart. It cannot, but the relays can. And no byte
was lost, so that fault may cost time, and not order.

**Fix.** A relay that has had a whole blob on disk, and cannot serve it now, says `Mending`. Two owners that say no such thing must lack the body.
The seed then delivers both in order.

**Dropped.** One owner's `Mending` could have been enough to wait. A liar could then replay a letter whose body is gone, and block that name for good.
So the phone still gives up if one of the two owners that saved a body lies or has lost it, while the other cannot read it. That is two faults in a cell.

**Tests.** `TestARestoredPhoneWaitsForABodyThatItsOwnersCannotRead`. `TestAnUnreadableBodyMayComeLateOnlyAfterASecondFault` shows where the excuse ends.

**Those two faults (K16).** The phone gave up after 55 s, and the later message had no mark. One owner's `Mending` now counts for five minutes, in all and for all names, which is what a liar can gain by it.
After that the later mail is marked `order_unknown`, behind a gap, and the long text is `late` if it ever comes. No longer wait is safe, since a liar can say the same for ever.
`TestARestoredPhoneWaitsForTheLastHolderOfABody` and `TestAnOwnerThatCannotReadABodyIsWaitedForOnlySoLong` show the two sides.
