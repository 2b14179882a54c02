# U4: one revoked member made every post wait a minute and fail

**Cause.** A send to many waited for every message, though the outbox knew that one could not be saved until somebody
enrolled a device under that name. A member who was listed and had not joined yet did the same.

**Fix.** Once two relays have said that a name has no device, its messages have `NoDevice`, and a send to a team or a list
reports them at once. They stay in the outbox. A post exits with 0 if all the other members have it, since only the manager
can change the list. A send to a file of names still exits with 4, because its sender chose those names. So does a post
that reached nobody. The local API keeps the code `timeout` for these lines, which programs already read as "in the outbox".

A send to one name still waits: nobody else is held up, and the new phone may be minutes away.

**Test.** `TestAPostDoesNotWaitForMembersWithoutADevice`.
