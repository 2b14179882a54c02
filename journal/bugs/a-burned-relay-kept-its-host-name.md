# A burned relay kept a phone under its host name (RS1)

**Who found it.** An independent test of the roster's paths.

**How it showed.** The operator pointed a burned relay's name at its replacement. A phone that could reach only that name stayed with the seized server for good.

**Cause.** A name was looked up only when its last good IP address failed. That guards against a silent or lying name server, but a seized server never fails.

**Fix.** The last good address still comes first. Beside that, the host looks up the name of each direct link when it opens and every 30 s, and the name of each
relay that answers a probe. If a name leads elsewhere, it calls there without showing its key, and takes any newer roster from whoever answers.

**Dropped.** Closing a link whose name has moved: a lying name server could then cut a phone off every 30 s.

**Cost.** One question to the name server for each named link every 30 s. Behind a proxy, which does the looking up, each look is a handshake.

**Several seized relays behind a proxy.** To save those bytes, the first fix looked only every 30 minutes if there were several named links. The names now take turns, each within 45 s.
By arithmetic that is about 12 MB a day for a cell's three, and a fifth of a link of 2 kbit/s. An independent test later measured 12 to 20 MB. Looking less often while a mirror or the roll reports nothing newer
was dropped, since the mirror may be stale, and a network of one cell has no roll.

**Tests.** `TestAReplacementIsMetUnderItsNameThoughTheSeizedRelayStillAnswers` and `TestBehindAProxyEachSeizedRelaysNameHasItsTurnInTheMinute`.
