# `doctor` saw no network on a thin link

Covers `wrong-doctor-sees-no-network-on-a-thin-link`.

**Who found it.** An independent test of the 60 seconds, at 2 kbit/s.

**Cause.** Up to 16 handshakes shared the link and one limit of 15 s, so none finished, and a timeout counted as silence.

**Fix.** If a connection opened and then ran out of time, silent places are tried again one at a time, until the findings have the answers that they need.

**Cost.** On such a link, or one that accepts connections and says nothing, `doctor` can take three minutes.

**Test.** `thin_test.go` in `app/doctor`.
