# A guess hid that the next letter was late

**Who found it.** The simulation: `Random` 43001360 at 06d7d760.

**How it showed.** `recover` brought two old messages of a restored sender, behind a newer one. The second was marked `order_unknown`, though the relays' time showed it to be `late`.

**Cause.** The first had a guessed time, so it was of unknown order and became the tip. A letter that names the tip was never late.

**Fix.** That holds only if the tip's own place is proved.

**Test.** `TestALetterThatFollowsAMisplacedGuessIsLateByItsOwnTime`.
