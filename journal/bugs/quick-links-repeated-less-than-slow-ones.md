# A quick link repeated a datagram less often than a slow one

**How it showed.** The rows of the table for promise 3 (N10) were played on LTE, to try [a longer keep-alive](../radio-wake-ups.md). One failed with the usual
keep-alive too. A device that could reach one relay, only by UDP, and lost three datagrams to it, missed the minute. At 30 kbit/s it kept it.

**Cause.** The third and fourth datagrams left only if some relay had answered one. A slow link finds that out beforehand. A quick one does not,
so once it was blocked from all the others it could not.

**Fix.** A link that has room sends all four in any case. Without UDP that wastes 104 more bytes on each relay that falls silent.

**Test.** `TestTheOneHonestRelayIsFoundOnAQuickLinkToo`.
