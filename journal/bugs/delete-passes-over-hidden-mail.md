# `delete --through` leaves mail behind when a timed message is hidden

`cases/bug-mail-delete-stops-at-a-hidden-message` and `cases/bug-mail-deleted-timed-message-comes-back` show it. Both pass on 3.0.0.

**Who found it.** An independent test of timed mail.

**How it shows.** A timed message expires while a phone is off, and the phone starts with no relay in reach. `delete --through` then exits with 0,
and erases none of the ordinary mail behind that message. The clock is right throughout.

If the clock is fast, the command also passes over the hidden message itself, in the inbox or the outbox. That message is shown again once relays say the time.

**Cause.** `DeleteThrough` and `DeleteSentThrough` in package `device` delete what a listing shows. `expiry.Schedule.Page` leaves hidden messages out,
and ends a running device's inbox before the first of them.

**Fix.** Both first delete the hidden messages up to their position. The same tester saw that a stopped device listed past a hidden message, so that a script could skip one that came back.
A listing that goes on from a position now ends before it there too.

**Cost.** Such a script sees nothing behind a hidden message until the device has run.

**Left.** A stopped device's listing from the very start still passes over it, or its user could not read the rest of her mail.

**Test.** `TestNeitherADeletionNorAScriptPassesOverAHiddenMessage`.
