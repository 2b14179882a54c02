# After three restores in an hour, posts failed with `old_list`

**Who found it.** An independent test under load left it as a lead.

**Cause.** A restored device needs a member's list before it posts, and each member gave the same list to the same name three times an hour.

**Fix.** A member gives a short list up to 30 times an hour. One name gets a sixteenth of the bytes that the member supplies, or three lists if that is more. The bound on all names together is unchanged.

**Test.** `TestAMemberWhoIsRestoredOftenStillGetsTheList`.
