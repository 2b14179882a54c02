# Each member judged a team's change by what it happened to know

LD3, K11, K66, SH1, K44, T11. Found by an independent test of a device's mail (LD3), by the random tests of teams, by scripting their faults (SH1), and by an audit of loosened checks (T11).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A saved removal never took, since its signer's dismissal came first (LD3). | All from outside the list was dropped. Any removal from inside it was taken, however late. | [The mailbox decides](../team-evidence.md). |
| Lists differed for good after a manager's phone was replaced (K11, K66: seeds 532, 535 and 543). | The last change had an ended key, and no manager was left to pass it on. It was dropped in silence. | It is kept, and shown to the user. |
| A member whom nobody had removed showed `removed` (SH1). | An ended phone's resignation was taken without the appointment before it, which voided all that she had given. | No part of a change is taken if it drops someone whom the whole keeps. |
| A liar that hid a revocation had a thief's addition count (K44). | The sender's key was not looked up. | An addition that a relay brings waits for two relays' word, for up to a minute, or until the user posts. |

**A wrong guess.** The random test of backdated removals at first sent none, since it waited for mail to a name without a phone. Running it on the old code showed that.

**Cost.** One look-up at each member for each addition. Agreement can now need a user's answer.

**Tests.** `team_doubts_test.go` in `internal/endpoint`, with `TestRandomForgeriesRemoveNobodyFromATeam`, and the model's `ThiefTook`. The forgers' check now lets a forger sign for a thief
only while she is a manager on the list of the device that takes it (T11).
