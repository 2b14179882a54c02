# Part of a long text stays on the phone unseen (open)

**How it shows.** A recipient fetches a large body while it is still going up. If the sender is then lost, the part that has come stays on the phone, though the sender is revoked.
No message shows it, so no deletion reaches it.

**Cause.** A letter is taken only once its body is whole. `dropStaleBodies` in `endpoint/fetch` erases a part 14 days after its letter was last delivered, and only at a start or when another body begins.

**A possible fix.** List it as `incomplete`, as for [the parts of release 1.0.0](parts-outlasted-a-deletion.md).

**Test.** `TestKnownPartOfABodyWhoseSenderIsGoneIsShownOrErased` in `internal/endpoint`. It looks after a week and a restart.
