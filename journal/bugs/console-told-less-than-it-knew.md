# The console said "none" for the unknown, and other wrong or missing statements

The tests are in `internal/operator/console`, unless another place is named.

| Id | How it showed | Cause and fix |
| --- | --- | --- |
| O3 | Mail waiting was "none" after a dead cell was replaced. | Three new relays had answered. A count is exact only if two seats are sound and no other relay may still hand mail in. `revoke` and `enrol --replace` say so too. |
| O4 | People stayed unknown for 30 s after their relays were back. | The pause after a census is ten times its length, which a timeout had made long. It now ends once an unknown cell can answer. |
| O5 | A new cell made an offline person "unheard from". | Only the former owners had the sighting, and they no longer listed the name. They now do, and two of them count. |
| O6 | A frozen device was "connected" for three minutes. | That is how long a relay keeps a silent link. It now takes a word in the last 40 s, by that relay's clock. `ops/presence_test.go` |
| O7 | A dead relay, or the last spare, raised no banner. | Both do, and mark the tab. Removed relays come last. |
| | "could NOT be revoked" stood beside "revoked". | Once two owners show what the desk had signed, the warning says what is really left to check. `desk/owed_test.go` |
| | An invited person read like a typo, and "O'Neil, Zoë" found nobody. | The search knows the desk's invitations, and takes words in any order. |
| | No row said "offline", the expiry's banner scrolled away, "at least 0" and "expires in / expired" were not English, and names broke on a phone. | Each is mended in the page. |

On real programs, O4 took 0.4 s after the relays' return.

**Left.** A device that has not connected since all of its cell's relays were replaced or retired is "unheard from by its present relays". Only removed relays knew more.
