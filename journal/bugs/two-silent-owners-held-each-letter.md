# Two silent owners held up each letter in turn

In `Harsh` seed 2002337 a restored phone still lacked 59 saved messages two minutes after all faults had healed. One owner lied. Another had lost its store, and answered no
question because the liar never vouched for its records. The phone held the letters, but took only one every 3 s, with a pause of 55 s in every two minutes.

**Cause.** A letter that another store may have taken needs two owners' replies. When that wait ran out, it ended for the first letter alone, and the next began its own.

**Fix.** When it runs out with one reply, the other two owners are mute. One reply is then enough, as it is for a phone that reaches only one owner, until either replies or is linked anew.

**Test.** `TestTwoSilentOwnersDelayMailOnceAndNotEachLetter`. Before the fix the phone had 3 letters of 20 after 60 s.
