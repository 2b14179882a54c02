# Hidden messages had no common rules

**Who found it.** An independent review of the design of 5.0.0.

**How it showed.** `cancel` said that a call for help was taken back, and its repeat then arrived. After she had deleted the conversation, `outbox --json` still gave her hiding place.

**Cause.** A call's repeats pose as reports, so that earlier releases hide them, and reports stay in the outbox. Three functions each had a list of kinds.

**Fix.** `label.Hidden` says of each kind whether its row stays, and whether it waits for a name's next device. `Cancel` refuses what the device would say again. Repeats that still wait when a call is forgotten are erased. Deleting a conversation also deletes the delivered notices that 5.0.0 kept.

**Cost.** None.

**Tests.** `duty_hidden_test.go`. Scripts: `v5-review-a-cancelled-call-for-help-arrives`, `v5-review-a-calls-place-outlives-its-deletion`.
