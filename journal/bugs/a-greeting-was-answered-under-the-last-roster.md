# A greeting was answered under the last roster

**Who found it.** Fresh seeds of the storms: `Keepers` 32000398 at 1120191b.

**How it showed.** A relay panicked as it took a roster with one more cell. With no more cells it did worse in silence: a new owner cleared a phone's leaps before it had the mailbox's acks,
so a phone that had gone back might never learn it.

**Cause.** A phone that has the roster first has already greeted its new owner. The sessions take the roster before the replicator does, and `HasAllAnswers` then spoke of the last one.

**Fix.** It is false until the replicator has followed the present roster. Moving the sessions to the end was not enough, since the directory of cards can review them too.

**Test.** `TestAGreetingThatWaitedForARosterIsAnsweredUnderThatRoster`.

**Cost.** None.

**Replayed.** The seed panics at its commit, and passes there with this check alone.
