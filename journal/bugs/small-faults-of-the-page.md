# Small faults of the page and the console

Found by an independent test in a browser.

| Fault | Now | Test |
| --- | --- | --- |
| One touch erased the only copy of a message that was not sent, or of a draft in a team that she had left. | Both ask. | `TestADoubleTouchSendsOrErasesOneUnsentMessage` |
| "Protected" stood beside "Not connected" for up to a minute. | A lost link makes it unknown at once, and its return brings a check. A text that is sent meanwhile still goes to whichever device has the name. | `TestProtectionIsUnknownAsSoonAsTheLinkIsDownAndCheckedWhenItIsBack` |
| A text to a mistyped name showed "Sending…" for 10 s, and then waited for whoever might be enrolled under it. | The look for a new key waited for a record that no relay had, and now passes over such names. The text is refused, and can be sent to someone else. A name that has had a device is not refused, since mail may wait for its next phone. | `TestAMistypedNameIsRefusedAndNothingWaitsForIt` |
| A held message still asked for a key that was confirmed. | The device drops that reason. | `TestAHeldMessageStopsAskingOnceTheKeyIsConfirmed` |
| A hit in a long text opened at its top. | It opens at the passage that the device found. | `TestAHitInALongTextOpensAtItsWord` |
| A long screenshot arrived 192 pixels wide. | Its shorter side keeps up to 720. | `TestALongScreenshotStaysWideEnoughToRead` |
| Placeholders and quotes had a contrast of 4.1 and 4.3. | All have 4.5. | `TestEveryLabelHasEnoughContrast` |
| A place could not be a map's link, or degrees with minutes. | It can. A short link, a route, or a search by name with no pin is still refused, since its map may show another place. | `TestLocationsAsPeopleGiveThem` |
| The console said "unheard from by", and warned of an owed revocation without that word. | Reworded. | `TestAPersonIsFoundAsTheStaffListNamesHer` holds the first. |
