# Mail for a name that had long been unknown waited on relays that were gone

**Who found it.** 10,000 fresh `Office` sequences: seed 75008281.

**How it showed.** A message had waited two hours for its recipient to be enrolled. Its relays were burned, the name was enrolled, and neither it nor a new message went for over three minutes.

**Cause.** Relays that deny a name tell of a later card while their link stays open. Once it closed, the sender asked again, but only after a wait that grew with the age of the first denial.

**Fix.** A closed link ends the rest after 4 s, whatever that age.

**Cost.** One look-up for each waiting name after each lost link, within the link's background share.

**Test.** `TestMailThatHasLongWaitedForACardGoesSoonAfterItsRelaysAreReplaced`.
