# An old draft goes to a new key unasked

**Who found it.** An independent test of the clients.

**How it shows.** A draft is begun under "Protected", its recipient's phone is replaced, and the page is reloaded. Send then goes to the new key with no "Send anyway". So does a team's post, where only the heading has changed.

**Cause.** `pane.js` calls `Composer.follow` before the stored draft is in the field, so the draft counts as begun after the warning. A team's composer also starts as warned.

**Script.** `cases/bug-client-old-draft-goes-to-a-new-key-unasked`.

**Fix.** A draft that comes from the device counts as written without a warning, and so does one for a team.

**Cost.** A draft that was begun after the warning asks once more after a reload. So that teams which were never protected do not ask each time, a post asks only if a member's key is new.

**Test.** `TestADraftFromBeforeANewKeyAsksAfterAReload`.
