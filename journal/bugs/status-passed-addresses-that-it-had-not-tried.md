# `status` passed addresses that it had not tried

**Found by** an independent test of the operator's tools.

| Script | How it showed | Cause and fix | Test |
| --- | --- | --- | --- |
| `bug-ops-a-shut-public-port-raises-no-alarm` | With two relays' listed ports shut, `status --check` passed and the monitor called them reachable. | Every visit could fall back on the inner door. The check of addresses now calls only the listed port, and `relay_reachable` goes by it. | `TestARelayThatAnswersOnlyAtItsInnerDoorIsShut` |
| `bug-ops-status-excuses-an-address-with-no-route` | A router's "network unreachable" gave no warning. | That error was taken for a desk without IPv6. It is now excused only if the desk's own table has no route. | `TestARoutersWordThatItHasNoRouteIsNoExcuse` |
| `bug-ops-status-forgets-a-dropped-recovery-address` | A recovery address that a succession had dropped served the old root's roster, unnoticed. | Only dropped mirrors were noted. Recovery addresses are now too. | `dropped-recovery.txtar` |

**Cost.** One more connection to each relay for each look, in a network with an inner door.
