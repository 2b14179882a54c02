# An old `team set` removed someone whom a standby had added

Found by a stress test of 4.0.0.

**How it showed.** A manager's laptop slept, and her standby added someone. When the laptop woke and heard of its copy, it removed him for everybody.

**Cause.** A folder that is put back by hand may be used before the relays say so. So a list that was set "since this start" was made to stand, by a cutoff 24 hours ahead. A start can be months ago.

**Fix.** That holds only until two owners have answered the run's greeting. The cutoff has the time of the command, so a laptop that set the list with no link spares what was added later. And the device now asks for the present list in either case, since another manager may have removed someone.

**Cost.** If the lost store's clock was ahead, someone whom it added just before stays on the list.

Each other hook for that news was then looked at in a device that has run for long.

| Hook | Result |
| --- | --- |
| Teams, after a dismissal | The same fault: a manager who had ever dismissed another in this run took his backdated dismissal of her. It has the same bound now. |
| Outbox | It doubted only what it had held at the start. A backup of a running device has later mail too, so the laptop sent a text that the standby had cancelled. It now doubts that too, and [holds it on waking](a-woken-laptop-sent-what-its-standby-had-cancelled.md). |
| Unsent messages | Right, by `TestADeviceThatHearsOfItsStandbyWarnsOfAnUnsentMessageFromThisRun`. |
| Roll calls, pouches, grants | Each doubts all that it holds, whenever that was stored. That was only read, though older tests run a copy beside the first two. |

**Tests.** `TestAnOldSetRemovesNobodyWhomAStandbyHasAdded`, `TestAnOldDismissalLetsNobodyDismissAManagerWhoHearsOfHerStandby`, `TestAFolderThatIsPutBackAndSetAtOnceDropsWhomItHasForgottenAndAsksForTheRest`, `TestADeviceThatHearsOfItsStandbySendsNothingThatWasCancelledThere`.
