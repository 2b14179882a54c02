# Two calls for help gave one notification, and a revoked caller had no mark

**Who found it.** A test of the page, and a newcomer's trial (K23).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Two answers `help` within half a second gave one notification, with the second name. | They shared a tag, and were gathered under it. | Each has its own, up to ten at once. | `TestTwoWhoCallForHelpTogetherAreBothNamed` |
| An open call was marked as revoked only after her next phone had joined. | No seat looked a caller up. | A seat looks up two open calls' phones in turn, twice a minute, for 2 kB each time. | `TestADeskFindsOutThatACallersPhoneIsRevoked` |
