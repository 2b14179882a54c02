# A new phone trusted its sender's question

**Who found it.** `Moving` 75000402 at 99860af5.

**How it showed.** A new phone showed, with no mark, a message that the phone before it had acknowledged.

**Cause.** The mailbox had just moved. One new owner told the sender of the ack, another had yet to be given it, and the third was a silent liar. After 30 s the sender sealed the message again, and handed it over in a camp.
The new phone reached no owner. It left carried mail unmarked, since a sender asks first. But a letter does not say what its sender was told.

**Fix.** That exception is gone. Mail from before the replacement is marked `may_repeat` unless two sure owners have replied to the phone itself. `Random` 32001642 at 1120191b passes with it too.

**Cost.** In a camp with no uplink, such mail has the mark even if the former phone never had it. Waiting for the owners instead would stop that sender's mail.

**Test.** `TestOldMailThatIsCarriedToANewPhoneIsMarkedWithoutItsOwnersWord`.

**Beside it.** `Fickle` 32001084 and 32001929 and `Moving` 32000754 at 1120191b failed on that mark where it was due. The check took any `Shown` for the answer to a greeting, even a neighbour's ack of the phone's own letter. `isGreetedBy` no longer does.
