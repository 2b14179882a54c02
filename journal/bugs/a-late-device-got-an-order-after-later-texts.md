# A device that was found late got a question or a stand-down after later texts

**Fixed.** Found by `TestRunbooks`, which had been loosened to take either order.

Such a device was first given copies of the texts, and only then a row in each roll call. So "Are you safe?" followed "No, go south", in an open roll call too.
Before each copy, the caller now writes whatever her first device was told before that text.

Held by `TestADeviceThatIsFoundLateGetsAQuestionInItsPlaceAmongHerTexts`, `TestARestoredCallersStandDownComesBeforeTheTextThatFindsADevice` and `TestRunbooks`, which is strict again.
