# A burned relay kept a phone under its host name (RS1)

**Who found it.** An independent test of the roster's paths.

**How it showed.** The operator pointed a burned relay's name at its replacement. A phone that could reach only that name stayed with the seized server for good.

**Cause.** A name was looked up only when its last good IP address failed. That guards against a silent or lying name server, but a seized server never fails.

**Fix.** The last good address still comes first. Beside that, the host looks up the name of each direct link when it opens and every 30 s, and the name of each
relay that answers a probe. If a name leads elsewhere, it calls there without showing its key, and takes any newer roster from whoever answers.

**Dropped.** Closing a link whose name has moved: a lying name server could then cut a phone off every 30 s.

**Cost.** One question to the name server for each named link every 30 s. Behind a proxy, which does the looking up, it is a handshake: every 30 s
while there is only one such link, and otherwise every 30 minutes. So a phone behind a proxy that reaches only seized relays, and several of them, can take that long.

**Test.** `TestAReplacementIsMetUnderItsNameThoughTheSeizedRelayStillAnswers`.
