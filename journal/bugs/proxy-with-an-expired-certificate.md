# An `https://` proxy got its password on an expired certificate (D3)

**Cause.** It shared the mirrors' check, which ignores dates so that a wrong clock keeps no roster away. A mirror is told no secret, and a proxy is.

**Fix.** A proxy gets the standard check of `crypto/tls`.

**Cost.** A device whose clock is far off cannot use an `https://` proxy until the clock is set. Its error names the dates.

**Test.** `TestAProxyWithAnExpiredCertificateGetsNoPassword` in `egress`.

## A clock that is behind (K76)

That cost cut off a phone whose battery had gone flat. A proxy now gets the bridges' check, which refuses a certificate that has expired, but not one that seems yet to begin. The same test shows it.

**Open, with no test.** A clock that is far ahead still refuses the proxy, since that looks just like an expired certificate. The other half of K76 is [a prefix that only router advertisements give](ipv6-only-networks.md).
