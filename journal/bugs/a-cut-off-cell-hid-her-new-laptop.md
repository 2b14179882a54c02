# A cell that was cut off hid her new laptop

**Who found it.** A reading of [the question's rules](../which-devices.md).

**How it showed.** One cell had both the sender and her phone, and was cut off while the desk added her laptop. Its relays went on saying that she had one device. Mail that they checked never reached the laptop,
however long the cut lasted, and was called `saved` for as long as the sender had a freshness proof.

**Cause.** A relay spoke for the whole network although it heard nothing from it, and the desk let the device join with only a warning.

**One of the two must wait.** For some seconds after a cut, the cell has seen exactly what it would have seen with no cut and no new device, where it must give its receipts. So unless every text waits for another cell,
the device cannot join until the cell has found the cut out. To let a card's date claim earlier mail does not help: the sender may be gone, and a stolen enroller can give any date.

**Fix.** A relay that reaches no other cell is **apart**, within 45 s. It gives no receipt that says "one device", and marks its answers. Such an answer finds devices, and ends the wait for a message that one of them has taken.
But the mail stays unchecked until a cell answers that is not apart, so it goes to whichever device that shows. If a cell has not shown a further device's card, the desk holds the pass back for those 45 s.

**Cost.** No frame more for a text, and a byte in each answer. While a cell is down, a further device takes 45 s longer to join. A cell that reaches no other calls nothing saved, even for a sender who gets freshness proofs elsewhere, until that sender asks a cell which is not apart.

**What no fix can end.** Two cells that are cut off together cannot tell that from the death of the rest, which must not stop `saved`. A desk on the other side cannot tell it from their death either. It names their relays, and says that senders may miss the device.

**Beside relays of 5.0.0,** only a name's own cell will say that it has no device. So a dead cell that would be the home of `amina--2` holds up `saved` for Amina, and nothing else can be evidence. The message now gives that as its reason, and names the cell.

**Tests.** `TestMailWithinACellThatIsCutOffReachesHerNewLaptop`, whose laptop now joins when the desk would let it, and not at once. Also `TestACellThatIsCutOffCallsNoMailSavedAndSaysWhy`,
`TestAFurtherDeviceJoinsOnlyOnceACellThatLacksItsCardWouldKnowThatItIsCutOff` and `TestBesideOldRelaysHeIsToldWhichCellHoldsUpSaved`.
