# Runbooks that are tested, and a release that can be checked

## Playing the runbooks

A runbook is read at the worst moment, so a stale command in it costs most.

| Option | Why not |
| --- | --- |
| A test with its own copy of the commands | The page drifts from it. |
| A page written for one machine, with `--yes` and passphrase files | Nobody should type that, and the questions go untested. |
| **The page as operators type it, played at a pseudo-terminal** | Chosen. It needs stand-ins for `sudo`, `apt` and `systemctl`, and rewrites host names to loopback. |

Playing them in turn on one network found what separate tests had not: writing off a seized cell held
for one command only, so the next `publish --wait` waited for the dead relays again.

## The package

`dpkg-deb` needs no download, but exists only on Debian, and its compressor comes with the system, so
we could not promise the same bytes elsewhere. nfpm is pinned in the tools' module file and runs
wherever Go does. Its first build took 83 CPU seconds, so the package's tests are behind the tag `long`
and have their own stage in CI.

The service has a fixed user, not `DynamicUser`, because `driftwood-relay init` must write the key before
the service first starts. `systemd-analyze security` scores the unit 1.7. `PrivateUsers` is left out
because it voids the capability for port 443, and `ProcSubset` because the clock reads the boot id.

The unit has not been run under systemd itself. Instead, three packaged relays ran on port 443 as an
unprivileged user with only that capability, and saved a 6 MB message. Under `strace` one of them made
59 kinds of system call, all inside the unit's filter, and opened only IPv4 and IPv6 sockets. The package
was installed, installed again and purged in a fresh Debian 12 root.

The expiry alert takes the earliest date among seated relays. The latest would spare a false alarm
from a lagging relay, but would let one seized relay silence it.
