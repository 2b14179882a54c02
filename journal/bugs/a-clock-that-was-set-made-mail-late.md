# A sender's clock was set, and its next message was marked late

**Found** by `Harsh` 8030844 at 38f5436f.

**Cause.** Without the relays' agreed time, a message's time of writing is the device's clock plus its offset from the
relays. That offset was worked out when a relay spoke, and the clock had been set since. So the message seemed an hour older than the one before it.
That one was delivered, and only waiting messages kept the times in order. The recipient had been restored, and could go only by the times.

**Fix.** The offset is worked out when it is used. And no message's time of writing is below that of the last delivered one,
which also covers a clock that is set between writing and sealing.

**Tests.** `TestNoMessageIsWrittenBeforeOneThatIsDelivered` and `TestTheClocksOffsetFollowsAClockThatIsSet`.
