# A removed lock file let in a second writer

Covers mail-removed-lock-gives-two-writers.

**Who found it.** An independent test of the commands.

**How it showed.** After `rm lock` under `run`, a `send` opened the store too, and delivered mail was lost.

**Cause.** The lock was on a file that anyone could make anew.

**Fix.** `durable.Lock` takes the directory as well, so this also covers relays, desks and the signer. No cost. On NFS only the file can be locked.

**Test.** `TestALockOutlastsItsFile` in `durable`.
