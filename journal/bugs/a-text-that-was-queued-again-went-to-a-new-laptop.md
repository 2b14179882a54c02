# A text that was queued again went to its sender's new laptop

**Found by** the simulation: `Households` 8400017 at 8182e470. By its trace, 7700012 near 6d92771b was the same.

**How it showed.** A text was saved, and its sender then got a laptop. That should start empty, but it was sent the text. Nothing was lost or repeated.

**Cause.** A saved text is `queued` again when its recipient gets a new phone or another device, until it is saved for that one. Queued mail is checked again at each start,
and a device that is found late gets all that is unchecked. Nothing told such a text from one that had never been saved.

**Fix.** The lead's row has a flag, `WasSaved`, and a later check of such a message serves only its recipient's devices. A message with no copies gets the flag only when it is about to be queued
again, so most mail costs no write. One with copies is marked when all that count are saved, which writes its row once more, with no sync of its own. Release 5.0.0 ignores the flag.

**Not chosen.** To withhold the text once any one device's copy was saved needs no write. But the message may then still be unsaved, and its sender's laptop would miss a text that it is owed.

**Left.** A full disk has no room for the flag, and then the copy still goes.

**Test.** `TestATextThatIsQueuedAgainDoesNotGoToItsSendersNewLaptop`.
