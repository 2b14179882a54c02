# New phones needed a trip for nearby mail

Rows WAY6 and WAY7. Found by an independent test of camps and bridges, in 3.0.0.

**How it showed.** Two second phones side by side could not write to each other. A phone that had heard from its relays only by pouch needed a trip
for each nearby text.

**Cause.** A wary phone took no letter that followed a sender's break for new. And it dated its greeting only by the relays' live time.

**Fix.** A message that was written after the greeting is new, also after a break, if the time in its label agrees: a restored sender can lose the
other time, but cannot change the label. The middle time of a pouch's replies dates the greeting, and moves no clock.

**Cost.** None. The first letter after a sender's break still waits 55 s for earlier mail, and one that was written before the greeting still needs a
trip.

**Test.** `TestTwoSecondPhonesWriteToEachOtherNearby`, `TestAPhoneThatOwnersGreetedByPouchTakesNewMailNearby`.
