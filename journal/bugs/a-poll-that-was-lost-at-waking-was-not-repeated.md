# A poll that was lost at waking was not repeated

Found by seed 1170 of `TestJourneys`, in 3.0.0.

**How it showed.** A sender that woke for six minutes each hour never saw a message as delivered, though its owners had the ack.

**Cause.** The poll that was due left at once, into a dead link. The reconnection came within a minute of it, and so caused none. The next was due
only after the phone slept again.

**Fix.** A minute after all links are lost, each poll from before that is repeated.

**Cost.** At most one more poll for each waiting name or file, after such a loss.

**Test.** `TestAPollThatIsLostAtWakingIsRepeated`.

**Wrong guess.** That the storm was at fault, since its relays sleep too.
