# A slot that was filled again was not announced to its siblings

**Who found it.** A review of what a stolen enroller can do.

**How it showed.** Her laptop was revoked, and its slot was given to a silent device, while her phone sent nothing. Colleagues saw "new key",
and the device got her mail. Her phone gave no warning.

**Cause.** A hint names slots, and not keys. The phone's word on the old laptop counted for the new device, so no colleague told it.
Nor would a hint have helped, since the phone had a card for each slot that it named.

**Fix.** A colleague who finds a new key in a used slot always tells the others. A device that gets such a note asks for its siblings' cards again.

**Test.** `TestASlotThatIsEmptiedAndFilledUnheardIsAnnouncedToItsSibling`.

**Cost.** One note from each correspondent when one of several devices is replaced. For each note, a look-up of each sibling, within the background share.
