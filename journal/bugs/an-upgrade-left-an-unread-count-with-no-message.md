# An upgrade left an unread count with no message

**Who found it.** An independent check of the record: an upgrade from 4.0.0 under load, seed 950204.

**Cause.** Release 4.0.0 lists [the notice of an erased message](../erasing-mail-on-its-way.md) as unreadable, in its sender's conversation. This release replaces it by a gap.
But it knows the notice as automatic, and so as having no conversation, and took nothing out of the index.

**Fix.** The index looks for such a message under its sender when it removes it.

**Test.** `TestAKeptMessageThatProvesAutomaticLeavesNothingUnread`.
