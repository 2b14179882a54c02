# A recovered message awaits a file that is gone

**Who found it.** An independent test of `recover`.

**How it shows.** A lost phone had fetched one of the two files of a message. After `recover`, the other comes, and the first is still `pending` three minutes later. No relay has it, and its sender is gone.

**Cause.** `addAwaited` in `endpoint/inbox/awaited.go` asks for all the files of the message, also those that the backup shows as fetched.

**Script.** Withdrawn, since it allowed only 90 s where the rule below allows 72 hours.

**Not changed.** A sender that still exists sends all of that message's files again to the new phone, so their absence proves nothing yet. The file is left to the usual rule, by which it shows as `lost` after 72 hours.
[Calling one lost sooner](restored-phone-gave-up-files.md) has erased timed mail before.
