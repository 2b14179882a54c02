# A start's mark hid a gap

**Who found it.** An independent test of the message layer, on the real programs.

**How it showed.** A device wrote to itself, took that mail, restarted, and was then restored from an older backup. It never reported the gap.

**Cause.** Each start acknowledges a mark under the device's own name. The owners' survey keeps only the last ack for each name, and left out
the id zero, which had once been the only mark. So a later start's mark stood for that name, and a mark shows no lost mail.

**Fix.** The survey leaves out every mark.

**Test.** `TestARestoredDeviceReportsTheMailThatItSentItself`.
