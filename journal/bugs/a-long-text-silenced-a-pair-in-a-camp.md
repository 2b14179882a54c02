# A long text silenced a pair in a camp

**How it showed.** In the independent test of camps, before any release. After a text of over 512 KiB, later mail said "relays had it" and never arrived. The text could not be cancelled. In the other direction, the member was told nothing.

**Cause.** The text's letter went in the pouch, and its body could not. A recipient takes nothing behind a letter that lacks its body.

**Fix.** Sealing for a pouch stops at such a text, so it can be cancelled, and the mail behind it says why it waits. A member that waits for such a body warns, and names the sender.

**Test.** `TestPouchesLeaveATextThatIsTooLongFreeToCancelAndSayWhatWaits`.
