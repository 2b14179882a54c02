# `status --check` judged the duty addresses from one ledger

Found by an independent test of the desk's fixes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| It passed after another desk had revoked the last duty device. | It has no key, so relays list no records for it. | It shows the owners the duty cards that it knows, and they say which still hold their names. |
| It failed for good over a closed address that only a leaver had. | Her row still counted. | A row counts only while she has a device or an invitation, and no newer addresses. |
| It failed for good at two desks that had each named some staff. | Neither could tell that the other had told its people. | A nameplate's record has a digest of the settings that are in it. |

[What desks share](../what-desks-share.md#what-status-can-know) has the options.

**Cost.** One more question to the duty devices' owners, and five bytes on each nameplate. With several enrollers, the first `duty` after the upgrade signs every nameplate again.
A relay of 5.0.0 ignores the question, so there the ledger alone still speaks. [The directory's device](status-judges-the-directory-from-one-ledger.md) was added later.

**Tests.** `TestStatusSeesThatAnotherDeskRevokedTheLastDutyDevice`, `TestStatusForgetsTheDutyAddressOfSomeoneWhoHasLeft` and `TestDutyIsDoneOnceEachDeskHasToldThoseItNamed`. Scripts:
`bug-ops-status-misses-a-duty-device-that-another-desk-revoked`, `bug-ops-status-fails-for-a-leavers-closed-duty-address` and `bug-ops-status-never-passes-after-duty-at-two-desks`.
