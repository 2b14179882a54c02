# The console judged apart from the command

**Found by** an independent test of the pages in a browser. The tests are in `internal/operator/console` unless another place is named, and use Chromium.

| Id | How it showed | Cause and fix | Test |
| --- | --- | --- | --- |
| P13 | When the last bridge was blocked, every warning vanished. | The console alone dropped the warning if few people were away, and held those against the sum of each bridge's peak, which counts a device once for each. `Ledger.Quiet` now serves both. It is an alarm if anyone has only bridges. Otherwise it is dropped only if most people with a deal are connected, and those away could not make half of the busiest bridge's links. | `TestTheLastBlockedBridgeRaisesTheLoudestWarning`, `TestAFewDevicesThatEachBridgeHasLostAreWarnedOf` |
| P13 | With two of three blocked, one lost link at the third ended all warnings. | Too few links were left to call one deserted, and too many to call all quiet. Every fallen bridge is now in one of the two warnings. | `TestTheLastBlockedBridgeRaisesTheLoudestWarning` |
| P13 | A bridge blocked in its first hours looked usual for most of each later day. | Its usual links were those of the hour. After a whole day without links they are the week's most. | `TestABlockInABridgesFirstHoursIsNotForgottenOnTheNextDay` in `bridges` |
| P14 | The operator's own burn was called a theft of the root for 20 s. | `publish` noted its roster only once the last relay had answered, so never if it was interrupted. It now notes it as offered first. That counts as her own only when the network shows it, so it can still be discarded. | `TestTheConsoleDoesNotTakeTheOperatorsOwnBurnForATheft` in `e2e` |
| P15 | A dead idle bridge was "unknown". | The console calls no idle bridge, since a watcher would learn it. We kept that. The page says so, and `--call-bridges` gives the command's check. A bridge whose gate is silent is `down`. | `TestAnIdleBridgeIsCalledOnlyIfTheOperatorAsks`, `TestTheLinksOfADeadGateAreUnknown` |
| P16 | "About 3" of two devices used a stand-in. | A device may listen at three relays, not two. The figure is now a lower bound. | `outage_test.go` in `cmd/driftwood-ops` |
| P16 | A connected person was "offline" as her cell returned. | She is "unknown" for a minute after that. | `TestNobodyIsCalledOfflineWhoseRelaysHaveJustReturned` |
| P16 | A reopened page looked healthy before it had checked. | It says that it is still checking. | `TestAReopenedPageDoesNotLookHealthyBeforeItHasChecked` |

**Cost.** After a block of the relays is lifted, the warning of quiet bridges can stay for up to a week if many people are off, or anyone has only bridges.
A first fix removed the rule for a lifted block altogether. An independent check found that this gave up a guard against false alarms, so it is back, for the command too.
