# A late device never changed over (OP6)

**Who found it.** An independent test of upgrades.

**How it showed.** `upgrade --when-ready` waited for good if two of the home relays that the device knew were burned, or one was burned and one down.

**Cause.** It went by the old program's roster, and that program cannot get a newer one from upgraded relays.

**Fix.** While it waits it searches as `doctor` does, and goes by the newest roster that it finds. It keeps that in memory, since it must not write to the folder.

**Cost.** One search for each try. While the home cell answers and is all old, it is one an hour.

**Test.** `TestADeviceIsReadyThoughTwoOfTheHomeRelaysThatItKnowsAreBurned`.
