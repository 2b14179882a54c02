# The search went on fetching updates for a roster that it no longer held

Covers `link-roster-on-a-thin-link`.

**Who found it.** That script, which brings 400 devices at 2 kbit/s back to three new rosters. In about one run of three, up to four missed the minute.

**How it showed.** A packet trace of the latest devices showed each taking the first of the three rosters after 10 to 25 s, out of the queue of a link that it had given up. It then spent
half a minute or more on pieces of an update, which arrived and were thrown away.

**Cause.** A relay's claim is of an update from the roster that the device held when it asked. If a datagram brought a roster, the other claims were made afresh. If a link, a mirror or a file
did, they stayed. Each was fetched three times, with all of the link, and its honest relay was then blamed. 2.0.0 had the same mistake, but a link that it had given up brought no roster.

**Fix.** A claim lasts only while the device holds the roster that it was made for. Its relay is then asked again.

**Tests.** `TestClaimsAreMadeAfreshOnceARosterHasComeByAnotherWay`, and `TestARosterThatIsNotTheNewestDoesNotHoldUpTheSearch`.

**Cost.** 52 bytes for each open claim, at each new roster.

**A wrong guess.** We had suspected the larger search of filling the link with dials. They were few. What else fills it is the mirrors: each sends the whole roster, which is 16 s for 60 relays.
