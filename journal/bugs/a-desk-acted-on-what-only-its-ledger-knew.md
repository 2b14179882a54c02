# A restored or new desk acted on what only one ledger knew

**Who found it.** An independent test that followed the manual as a head of IT would.

**How it showed.** A restored desk sent calls for help to a closed address, and `duty` failed there despite its own advice. A new enroller forgot whose a duty device was, never invited those whose invitations
the retirement had ended, and let `invite` give everyone a second name. After a stolen desk, `sync` could never run again.

**Cause.** The settings, the seats and the ids were only in the ledger, and `adopt --from` read only its cards.

**Fix.** Relays keep the settings and the seats. `adopt --from` takes over the rest, and the folder's notes. `sync` signs again a display name that another desk may have changed, and counts only
this desk's own invitations. `invite` refuses a list with ids when the relays have drawn names that the ledger lacks. [The design](../what-desks-share.md) has the options.

**Cost.** `duty` and `directory` read every name twice, and `invite` once if its list has ids. For 40,000 people, in one run each on a busy machine, `duty` took 31 s against 24 s, and `sync --apply` about a fifth longer.
Relays learn everyone's duty addresses, the directory's name, and which names are dispatchers'.
A ledger of 5.0.0 shares its settings only once `duty` and `directory` have been run.

**Tests.** `internal/operator/desk/settings_test.go`, `TestPlans`, `people.txtar`, `TestTheRunbooksForADesk`. `TestAnInvitationIsMadeAgainOnlyIfItExpiredOrWasNeverWrittenOutHere` had asserted that another desk's invitation counts.

**Scripts.** `v5-use-a-restored-desk-sends-calls-to-a-closed-duty-desk`, `v5-use-duty-fails-at-a-restored-desk-despite-its-advice`, `v5-use-a-new-enroller-forgets-whose-duty-device-it-is`, `v5-use-a-stolen-desk-ends-sync-for-good`,
`v5-use-sync-overlooks-invitations-that-a-retirement-ended`, `v5-use-invite-at-a-new-desk-gives-everyone-a-second-name`. K60, whose other two parts [cannot be known](../what-desks-share.md#what-cannot-be-known).
