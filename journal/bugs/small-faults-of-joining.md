# Small faults of invitations and approvals

Found by independent tests of the desks and of the network under stress. Only the bound on calls costs anything: a phone may have to ask again.

| Covers | How it showed | Cause, and the fix | Test |
| --- | --- | --- | --- |
| `wrong-join-never-asks-again` | `join --timeout 3m` gave up after 64 s, with the desk back. | One call for each relay, and one pass. It now repeats the call every 10 s, and goes round until its deadline. | `TestADeviceAsksUntilItsDeadline` |
| `wrong-invite-again-shortens-open-invitations` | A rerun cut 60 days to 14. | The expiry was overwritten. The later one is kept. | `TestInvitingAgainDoesNotShortenAnInvitation` |
| `wrong-approval-in-a-reply-is-refused` | A reply that quoted the proposal was "not a whole approval". | Exactly one note was wanted. Signatures are taken from every copy of the record. | `TestAnApprovalMayComeInAReplyThatQuotesTheProposal` |
| A lead, from reading | `redeem` and the console would keep the key unlocked past their hours after a laptop slept. | A timer stops in sleep. The wall clock is watched too. | `TestTimeAsleepCountsTowardsLockingTheKey` |
| A lead, from reading | `invitations` called a retired desk's invitations open. | The ledger did not know its own enroller. It does from its next command on. | `TestTheInvitationsOfARetiredDeskAreNotOpen` |
| `wrong-join-in-a-used-folder-spends-the-invitation` | A folder of a training network spent a real invitation, and could not use the pass. | The networks were compared after the call. They are now compared before it. | `TestAFolderOfAnotherNetworkPresentsNoInvitation` |
| A lead, from reading | One stranger's junk could fill `redeem`'s link. | A relay passed on all calls, up to 8 MiB of backlog. A link now gets one in 2 s, and the backlog is 64 KiB. A flood over many links still competes with true calls, which only the desk can tell apart. | `TestOneStrangerCannotFillADesksLink` |
