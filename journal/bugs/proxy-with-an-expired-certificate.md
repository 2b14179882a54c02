# An `https://` proxy got its password on an expired certificate (D3)

**Cause.** It shared the mirrors' check, which ignores dates so that a wrong clock keeps no roster away. A mirror is told no secret, and a proxy is.

**Fix.** A proxy gets the standard check of `crypto/tls`.

**Cost.** A device whose clock is far off cannot use an `https://` proxy until the clock is set. Its error names the dates.

**Test.** `TestAProxyWithAnExpiredCertificateGetsNoPassword` in `egress`.
