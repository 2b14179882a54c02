# `delete --through` leaves mail behind when a timed message is hidden

Open. `cases/bug-mail-delete-stops-at-a-hidden-message` and `cases/bug-mail-deleted-timed-message-comes-back` show it. Both pass on 3.0.0.

**Who found it.** An independent test of timed mail.

**How it shows.** A timed message expires while a phone is off, and the phone starts with no relay in reach. `delete --through` then exits with 0,
and erases none of the ordinary mail behind that message. The clock is right throughout.

If the clock is fast, the command also passes over the hidden message itself, in the inbox or the outbox. That message is shown again once relays say the time.

**Cause.** `DeleteThrough` and `DeleteSentThrough` in package `device` delete what a listing shows. `expiry.Schedule.Page` leaves hidden messages out,
and ends a running device's inbox before the first of them.
