# Any change ends a restored phone's doubt of its list

**Who found it.** An independent test of the fixes for [waking phones](waking-phone-vouches-for-an-old-list.md) and [restored managers](restored-manager-gives-a-newcomer-an-old-list.md).

**Promise.** A restored device asks for the current list, and its posts wait for that (`docs/teams.md`, TEAM-8).

**How it showed.** One manager removed dara, while another added someone with no link. Chen's phone took the removal and was lost, and the addition waited for him at the relays.
He was restored while nobody could answer. His post exited with 0, and reached dara. It did the same after a restored manager, whose own list was old, had removed someone else.

**Cause.** `follow` in `endpoint/teams/take.go` clears `unsure` for any news that it takes. A partial change is no answer: it may be from before the restore, or from a list that is as old.

**Scripts.** `cases/bug-team-crossed-change-vouches-for-an-old-list` and `cases/bug-team-restored-managers-removal-vouches-for-an-old-list`.

**Fix.** Only an answer ends the doubt. A restored device asks with a random number, which it draws anew after each restore, and the answer repeats that (the field `Question`).
Any other list is merged as usual, and its sender is asked too.

**Cost.** Ten bytes in such a question and its answer, and a number at the end of two rows. A phone of 3.0.0 repeats no number, so a restored user whom only such phones answer must run `team accept`.
Their answers proved little, since they also [answer before they read their mail](waking-phone-vouches-for-an-old-list.md).

**A failed attempt.** The first fix let any whole list end the doubt. One from a crossed `team set`, which had waited at the relays, then passed for an answer (`cases/bug-team-crossed-set-vouches-for-an-old-list`).

**Tests.** `TestOneChangeEndsNoRestoredPhonesDoubt`, `TestAListThatWaitedEndsNoRestoredPhonesDoubt`, `TestAnAnswerToALostStoresQuestionEndsNoDoubt` and `TestARestoredPhoneAsksWhoeverSendsItAList`.

**A fault of the fix.** An independent test of the chat page found that its user then had no way to accept the team again. A post that was refused for this reason now has the button "Use this list"
(`TestARestoredPhoneThatNobodyAnswersCanGoByItsOwnList`). A refused roll call has none, so she must post first.
