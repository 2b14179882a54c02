# The file of a text that was given up was awaited for days

**Who found it.** An independent check of the record: `FAULTS=all cases/load`, seed 950103.

**How it showed.** A sender on a thin link gave up a long text with two files. The text arrived all the same, as the manual allows. One file stayed `pending`, with the reason that its sender may have no connection.
That would have lasted for three days, and a timed message does not begin to expire meanwhile.

**Cause.** The sender's notice only ended the wait for the text's own body.

**Fix.** The notice also ends the patience for each file that only this message claims. Such a file shows as `lost` once the owners lack it, and is still fetched if they have it. No new state is stored: the wait's start is moved back.

That was not enough, as seed 950108 showed: owners that have the file's claim go on saying that the rest may come. Once the longest patience is over, their lacking it now suffices to show it as lost.

**Test.** `TestAFileOfATextThatWasGivenUpIsSoonShownAsLost`, with the notice before and after the text, and `TestAFileOfATextThatWasGivenUpIsLostThoughTheOwnersAwaitIt`.

**After an upgrade.** Release 4.0.0 stored the notice and went on waiting, and so did the upgraded phone (seeds 970311 and 1010206). Each start now holds the awaited files against the stored notices
(`TestAFileOfATextThatWasGivenUpBeforeAnUpgradeIsSoonShownAsLost`).

**After two new phones.** In seed 1010108 the second phone took the notice, and the third recovered the text. The owners have the second's mark, so `Leftovers` now says that such a letter was given up.

**After a restore.** In upgrade 1030251 a phone took the text and its notice, and went back to before both. It showed the message again for its files, and awaited them. Only a replacement had left the mark, and now any phone does once the text has come
(`TestAGivenUpTextsFileIsSoonLostAtARestoredPhoneToo`). A notice that was taken under 4.0.0 has no mark, so that wait can still last three days.
