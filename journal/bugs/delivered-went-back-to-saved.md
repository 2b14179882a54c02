# A person's state was worked out from whichever rows were left

**Fixed.** Independent tests of the clients and a check of a record under load found it.

**How it showed.** Her laptop took a text while her phone was off. Once its sender erased the text, `delivered` became `saved`, and `abandoned` after her phone was replaced.
A file that her laptop had was called `lost` when she declined it on her phone. A timed text stayed at its sender if her laptop declined its file.

**Cause.** Erasing removed the delivered copy's row, which was the only record of that delivery. `describeRow` took the files from the first delivered copy alone.
A copy's delivery started the lead's life only if it was whole, while the lead's own delivery always did.

**Fix.** `outbox/reach.go`. What she has is a `rows.Reach`, joined over her devices. A copy's part passes into the lead's row when the copy's own is erased, and into the ledger when the lead's is.
That also serves rows of 5.0.0, which a flag set at the time of delivery would have missed. A file is complete if any device has it, and lost only if none can get it. Any delivery starts the life.

**Cost.** One or two bytes in an erased lead's row. A delivered message can show a file as `pending` while another of her devices may still fetch it.

**Tests.** `TestADeliveredTextStaysSoWhenItIsErasedAndHerOtherPhoneIsReplaced`, `TestAFileIsLostOnlyIfNoneOfHerDevicesHasItOrCanGetIt`, `TestATimedTextGoesFromItsSenderThoughHerLaptopDeclinesItsFileAndHerPhoneIsOff`, and `checkDeliveredStays` in `Households`, whose senders now erase delivered texts.
Scripts: `v5-client-delivered-text-goes-back-to-saved`, `v5-record-delivered-goes-back-when-its-text-is-erased`, `v5-client-file-on-her-laptop-is-called-lost`, `v5-client-phone-that-is-off-keeps-a-timed-text-at-its-sender`.
