# A connection through a SOCKS proxy could be closed as soon as it was made

**Who found it.** CI, under the race detector on a loaded machine: `TestEveryConnectionTakesTheProxy` read nothing from one tunnel.

**Cause.** We gave `golang.org/x/net/proxy` a dialer with `Dial` alone. The library then calls it in a goroutine, which afterwards closes the connection if the dial's context has ended. If that goroutine was held up until the SOCKS handshake was over, it closed a good tunnel. A device or relay would have dialled again, so it cost time and no mail.

**Fix.** The dialer has `DialContext` too, so the library starts no such goroutine. It is our only use of that package. There is no cost.

**A failed attempt.** Repeating the test in 16 processes used up the machine's ports and did not show it. Reading the library did.

**Test.** `TestASOCKSTunnelOutlivesItsDial`.
