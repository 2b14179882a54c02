# Three commands said small things wrongly

Covers U6.

| How it showed | Fix | Test |
| --- | --- | --- |
| `status` advised `driftwood run` while that was running without a network. | It asks whether the folder's holder is online. | `TestStatusTellsADeviceThatIsOffFromOneThatReachesNoRelay` |
| `doctor` counted a mirror twice if it was also the recovery address. | Each address is tried once. | `TestAMirrorThatIsAlsoTheRecoveryAddressCountsOnce` |
| `team list` had one member fewer than the page. | It counts and names a manager who is not on the list, as the page does. | `TestATeamFromAStaffList` |
