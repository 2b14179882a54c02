# `publish --via` counted a burned relay, and a desk passed over a mirror in silence

**Who found them.** An independent test of the desk. Each row is its script.

| Script | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `wrong-publish-via-counts-a-burned-relay` | `publish --via` exited 0, and only the relay that it burned had the roster. | Whoever answered at that address counted as seated. | The key that it proves must have a seat. If none has, `publish` exits 1 and says that the roster is out all the same. | `via-burned.txtar` |
| `wrong-revoke-is-silent-about-a-mirror-that-is-down` | Another desk had replaced the only cell, and the mirror was down. `revoke` went to the seized relays, and exited 0 with no other word. | A mirror's error was thrown away. | A desk names each mirror that shows no roster, and says what that may hide. | `unheard-mirror.txtar` |

**Changed test.** `TestSuccessionWinsBackDevicesFromAThief` hands a thief's roster to the relays that it unseats. It now requires the error which says that such a relay took it.

**What cannot be known.** That `revoke` still exits 0, and the phone works at the new cell. When every relay that a desk knows hides the burn, and no mirror answers, it sees just what it sees
in a sound network whose mirror is down. Exiting 1 was weighed: every revocation during a mirror's outage would then fail, though it took effect. `status --check` fails for that mirror, and once the desk has
the new roster, for the revocation that the new relays lack.
