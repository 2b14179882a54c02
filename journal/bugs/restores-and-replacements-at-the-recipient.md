# What the recipient got wrong after a restore or a replacement

Covers N11, N15, N18, N19, N22 and N27. Each ended with the old message layer; [the inbox](../inbox.md) has the design, and
[the list of tests](../replaced-tests-receiving.md) names the test of each, which was expected to fail before.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| N11 | A sender's thief spoiled a saved letter while its mailbox moved. | Owners compared letters by number, and kept the first. | Letters with different refs are all kept. The recipient checks each id, and its refusal ends only the false letter. |
| N15, N22 | Mail in order was marked `late`, after a restore on a slow clock or a disowning. | The recipient compared phones' clocks, and cards' serials. | It compares the letters' dates, which are the relays' time. |
| N27 | A restored sender's mail was reordered when two owners changed. | The order of two chains rested on when each had reached an owner. | The date is in the letter, so every owner has the same order. |
| N18, N19 | An inbox gave positions below those of the lost store. | The next position came from a stamp at the relays, or from a card's serial. Either can be lost. | Positions leap to the time. A cursor never skips, whatever they do. |
