# A long text never crossed by pouch

Rows K32 and WAY14. Found by the project's own notes and an independent test of camps and bridges, in 3.0.0.

**How it showed.** A call for help behind a report of 600 kB had not arrived after four trips. If the report had begun to leave by a link, it could
not be cancelled either.

**Cause.** No blob of over 512 KiB rode in a pouch, and later mail waits for a text.

**Fix.** A text crosses in parts. Outwards, the home relays sync and keep the parts for 60 days, and the letter rides with the last. Inwards, each
pouch asks for the next pages.

`cancel --give-up` abandons a text that has partly left. It is a flag, since a plain `cancel` that succeeds must go on meaning that nothing will arrive.
`TestGivingUpATextThatHasPartlyLeftFreesTheMailBehindIt` shows it.

**Cost.** About 1 MB a trip outwards, and 768 KiB inwards. The home relays must be upgraded: those of 3.0.0 ignore the parts, and the text then waits
as before.

**Test.** `TestATextOfAnyLengthCrossesInParts`. `TestATextThatGoesInPartsSaysSoAndIsFreeToCancel` replaces the test that asserted the wait.

**Wrong guesses.** Staged copies were never synced, so a relay's crash lost whole trips. And a device stores only whole pages, so asking from the last
chunk in memory left a gap after each restart.
