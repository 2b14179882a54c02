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

## Licence notices

| Option | Why not |
| --- | --- |
| Copies in the repository | They go stale at each update, and differ by system: only Linux links `prometheus/procfs`. |
| The top licence of each module in `go.mod` | It names what only the tests and the lab use, and misses six licences that Pebble, `klauspost/compress` and others keep beside borrowed code. |
| **The files in and above each linked package's folder** | Chosen. A test compares the modules named with those that the linker recorded. |

Licence files are not the whole story. A search of the 1,377 linked source files found three, all of
`cockroachdb/logtags`, that name the Business Source License under a top licence of Apache 2.0. Their
change date has passed, and the newest version has the same headers.

## The time that CI takes on two cores

The aim was ten minutes. With empty caches a run took 29.5 minutes, on a host whose other cores were
saturated. The guess was that stages wasted it by compiling the same code under different settings, and
that the end-to-end tests wasted it on scrypt. Both were cut, and staticcheck for macOS and Windows was added.

| Stage | Before | After |
| --- | ---: | ---: |
| install | 69 s | 63 s |
| lint | 207 s | 179 s |
| cross | 321 s | 270 s |
| test | 241 s | 197 s |
| race | 604 s | 707 s |
| release | 326 s | 276 s |

That is one run each, under different load and with more tests in the second, and it came to 28.2 minutes.
The two cores were 88% busy, so running stages side by side would gain little. Six full compilations
remain: this system, the race detector, three other systems, and the release's second build from an
empty cache. Ten minutes would need fewer checks.
