# A restored desk calls a used invitation withdrawn

`cases/bug-ops-restored-desk-calls-a-used-invitation-withdrawn` showed it.

**Who found it.** An independent test of the desk.

**How it showed.** Someone joins with a leaked invitation, and the desk is then restored from an earlier backup.
`withdraw` exits with 0 and gives no warning, and `invitations` says `withdrawn`. The device keeps the name. The
original desk warns that it was used.

**Cause.** `withdrawCommand.Run` and `Invited.State` go by the ledger's own `Used`. They do not look at the holder that
the relays have just shown.

**Fix.** `withdraw` warns whenever the name has a device. An invitation is `maybe used` if its enroller's key has given the name a device since, and this
ledger did not. A card does not say whether it was for an invitation, so the desk cannot know more.

**Cost.** `invitations` has a fifth state. It reads only the ledger, so a restored desk says `open` until some command has read that name.

**Test.** `TestARestoredDeskCallsNoUsedInvitationWithdrawn`.
