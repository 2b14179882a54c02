# A daemon swapped its outputs under a goroutine

The race detector failed `driftwood-ops`' script `invite` once. `BecomeDaemon` assigned `cli.Stderr`, and had to be called before any goroutine started. But `console` had already started
the timer that locks the enroller's key, which writes a last remark there.

**Fix.** The outputs are never replaced. Each holds its queue in an atomic pointer, so the order of the calls no longer matters. That script is the only test, and it shows the race only now and then.
