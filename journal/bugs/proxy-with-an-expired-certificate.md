# An `https://` proxy got its password on an expired certificate (D3)

**Cause.** It shared the mirrors' check, which ignores dates so that a wrong clock keeps no roster away. A mirror is told no secret, and a proxy is.

**Fix.** A proxy gets the standard check of `crypto/tls`.

**Cost.** A device whose clock is far off cannot use an `https://` proxy until the clock is set. Its error names the dates.

**Test.** `TestAProxyWithAnExpiredCertificateGetsNoPassword` in `egress`.

## A clock that is behind (K76)

That cost cut off a phone whose battery had gone flat. A proxy now gets the bridges' check, which refuses a certificate that has expired, but not one that seems yet to begin. The same test shows it.

## A clock that is ahead (K76)

That looks just like an expired certificate, and only a connection can put it right. A device now checks a proxy's or a bridge's certificate at no later time than its roster's expiry. The same test shows it.

**Cost.** If a phone is off until first its roster and then the certificate have expired, it uses that proxy until it has the renewal.
A clock that is ahead still refuses a certificate that ends before the roster does, until the proxy renews it. `join` and the operator's tools go by the clock alone.
