# The chat page lost, repeated or revived what its user had written

Covers C1, C2, C3, C4, C6 and C8. [Who holds a message that is not sent](../unsent-messages.md) has the design.

| Id | How it showed | Fix | Test, in `internal/app/chat` |
| --- | --- | --- | --- |
| C1 | A message to a hung or killed program was nowhere, and the tab said "Connected". | The device keeps a text before any upload. A tab says when its status takes 3 s, lists what is not confirmed, and warns before it closes. | `TestATabSaysThatItsProgramHangs…`, and the scene "what waited behind an upload…" |
| C2 | Of two texts refused for an expired roster, a restart lost one. | The device keeps both, with their files. | `TestRefusedMessagesOutliveTheirTab…` |
| C3 | A reloaded tab sent what its user had already sent again. | It hands that over as unsent. | The scene "a message that was sent again from a new tab…" |
| C4 | A corrected text went at the renewal. | Nothing leaves unasked, and Edit takes it from every tab. | `TestARefusedTextThatAnotherTabCorrectsNeverGoes` |
| C6 | Another tab's draft overwrote a long one. | A field with changes that the device lacks is never overwritten. | `TestTypingInAnotherTabOverwritesNoLongDraft` |
| C8 | A key in a stale tab brought a sent draft back. | A write names the draft that it replaces. | `TestAKeyInAStaleTabBringsNoSentDraftBack` |

"Not sent" also headed a delivered message whose answer was lost. A tab that cannot know now says "Not confirmed".

**Tests that were replaced.** `TestALaterMessageDoesNotPassOneThatWasRefusedForTheExpiry` and two scenes of `restart_test.go` asserted that a tab sends
by itself later, which is the fault. They now assert that the message goes once, when its user says so.
