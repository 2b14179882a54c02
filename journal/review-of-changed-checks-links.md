# A review of the changed checks of links and of the search

An independent reading of each test or check of links, bridges and the search for a roster that was changed or removed between d209c8f9 and 855da539.
The authors' reasons are in [changed-scripts.md](changed-scripts.md). The tests were read, and not run.

| Test or check | Change | As strict as before? |
| --- | --- | --- |
| `TestAPostIsNotRepeatedIntoALinkThatFell` | Removed. | Yes. `TestABurnComesThoughMailWasSentAsTheLinkFell` plays the same eight seeds, with 60 s in place of 87. |
| `TestALinkThatSlowsUnderMailGetsTheRosterInAMinute` | No longer expected to fail. | Yes. Its body is the same. |
| `TestShortWakesOnAThinLinkShowSavedBesideASilentRelay` | No longer expected to fail, and plays one seed in place of 60. | **No.** The limit is the same, but this very test once passed only by its seed, as 3 seeds in 10 did with the bug there. |
| `TestTheOneHonestRelayOf300IsFoundOnASlowLink` | No longer expected to fail, and plays one seed in place of eight. | **No**, though the links and the limit are the same. A fault that shows with some seeds can now pass. |
| `TestKnownADeviceThatKeepsRestartingOnAThinLinkGetsTheRosterInAMinute` | Split in two. | Yes. Runs of 38 and 30 s must now pass, and those of 12 and 5 s are still expected to fail. |
| `TestADeviceWithoutDatagramsThatKeepsRestartingStillFindsTheRoster` | Names its four lengths. | Yes. |
| `TestABreakVoidsTheTriesThatAreUnderWay` | Its roster now adds a silent relay. | Narrower, on purpose: a plain renewal no longer begins the tries again. The limit and the three other breaks are the same, and `TestRostersInARowGiveADeadRelayItsTimeOnce` still requires 13 s in all. |
| `TestAProxyWithAnExpiredCertificateGetsNoPassword` | Sets a roster's expiry first, and adds a second dial. | Narrower, on purpose. The refusal is required only while the roster is valid. If the roster expired before the certificate, the test now requires the dial to succeed, password and all. That [cost is stated](bugs/proxy-with-an-expired-certificate.md), but the change is not in `changed-scripts.md`. The test also no longer covers a dialer without a roster, as `join` has. |
| The simulation's bridges | A watcher now sees each repeat of a call. | Stricter. |
| The simulation's radios | They can have a buffer and a burst. | Yes. With both at zero, as in all older tests, the arithmetic is the same. |
| `enrol` in `e2e/network_linux_test.go` | Waits for two minutes. | Yes. It is set-up. |
