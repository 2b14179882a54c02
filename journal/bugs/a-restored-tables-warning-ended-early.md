# A restored caller's table lost its warning while mail waited

**Fixed.** Found by `Musters` 4000274.

A restored device puts letters off until its owners have said what it has lost. Its lead then had no line, and said so, though 200 letters waited.
The warning now lasts while the inbox holds such letters, for up to 30 s after the lead's word.

Held by `TestARestoredCallersWarningLastsWhileItPutsItsMailOff`.
