# The one relay that was left hid a call for help

**How it showed.** One relay of a caller's cell was cut off while the other two saved a call for help. Those two went down, and the first came back
without restarting. The caller's table still said `safe`, with no doubt. The call for help did not come even with both phones connected, though
its sender was told that it would. An ordinary text stayed stuck in the same way.

**Cause.** A device counted as having its home if one owner served it. But mail is saved at two of three, so any one may lack some, and no one
relay's word makes a sender upload saved mail again.

**Fix.** While its cell is said to be down, a device needs two owners. With one it listens at the stand-ins too, says that its relays are
down, and doubts its roll calls. So a third relay that lies can no longer keep its devices from the stand-ins.

**Cost.** While just two relays are down, a letter may reach its recipient both ways, and `SyncUntil` stays until its deadline.
At first a file came both ways too: 415 kB and 14.4 s for one of 200 kB at 256 kbit/s. The passage now leaves an attachment to an owner
that brings it at a third of the link's rate or more, which takes 209 kB and 7.8 s.

**Tests.** `TestMailThatOnlyTheTwoDeadRelaysHavePassesThoughTheThirdServes`, `TestACallerDoubtsASafeThoughOneOfItsRelaysStillServesIt`,
`TestAFileComesOnceWhileOneRelayIsLeftAndThatCannotDoleItOut`. Half the storms with two relays down now leave the third running, and none excuses it for lying.
