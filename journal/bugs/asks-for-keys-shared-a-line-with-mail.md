# Asks for keys shared a line with mail

Found by an independent run of 40,000 devices, and traced by a test of a busy desk.

**How it showed.** When staff had answered a desk twice, each asked it for a grant. A text of over 850 bytes then waited behind all those asks: 37 to 40 s among 250 people at 96 kbit/s.

**Cause.** A feed gave an ask the same turn as a letter, and standbys took its wait for a fault.

**Fix.** A feed has classes. An ask or a grant goes only when no mail waits, and is noticed only on a quiet link. See [the design](../lines-and-classes.md).

**Cost.** A desk that always has mail waiting grants no keys meanwhile.

**Tests.** `TestALongTextPassesTheAsksOfAllOtherSenders`, `TestAStandbyNoticesNoAskWhileTheDeviceTakesMail`. Scripts: `v5-stall-key-requests-hold-up-a-desks-longer-texts`, `v5-stall-key-requests-fill-a-satellite-desks-link`.
