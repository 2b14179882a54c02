# Mail waited for a search on a fast link

**Who found it.** `TestMailCrossesSoonAfterALinkReturns`, once the confirming of key marks had moved its timing. Its seed 5 had shown the same wait before.

**How it showed.** After a break of 10 s, about one text in eight left 3.5 s late.

**Cause.** In the middle of the first handshake the link counted as thin, so mail made way for the search. The wait went on though the link had been measured as fast 50 ms later.

**Fix.** Mail makes way only while the link still counts as thin. That test fails without it.
