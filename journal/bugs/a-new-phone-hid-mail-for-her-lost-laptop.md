# A new phone hid mail that was saved for her lost laptop

**Found by** an independent test of the clients: `v5-client-new-phone-hides-mail-saved-for-her-laptop`.

**How it showed.** She lost her phone, and later her laptop. A text that only the laptop had been sent was lost with its sender, and her next phone named no gap.

**Cause.** Owners list stranded mail by name, and her next phone has another name, in another cell.

**Fix.** Once she has a new first device and no other, the laptop's owners give that one's owners a note of each sender whose last stranded letter dates from while she had no first device. The phone then names a gap.

**Cost.** Those owners cannot see that a living sender has sent the mail again, so the gap, which is marked unsure, can be needless. `recover` still takes a backup only under its own name, and now says how to get that.

**Test.** `TestHerNextPhoneNamesAGapForMailThatOnlyHerLostLaptopWasSent`.
