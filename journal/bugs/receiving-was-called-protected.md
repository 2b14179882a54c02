# "Protected when you receive" rested on the wrong letter

CLI13, P10. Found by independent tests of the clients, and of the pages.

**How it showed.** An unseen note made an unprotected last text look protected (CLI13). The mark stayed beside the warning of a new key (P10).

**Cause.** It was a flag of the last letter of any kind, from any phone.

**Fix.** It is about the last message for the user, and counts only while that phone holds the name.

**Cost.** Two flags in a row. A row of 3.0.0 keeps its old word until the next message.

**Tests.** `TestAnUnseenNoteDoesNotMakeTheLastMessageProtected`, `TestAFormerPhonesMailMakesNothingProtected`, `TestNoProtectionIsClaimedBesideANewKey`.
