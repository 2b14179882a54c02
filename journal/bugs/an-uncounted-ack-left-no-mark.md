# A former phone's ack that did not count left no mark

**Who found it.** `Moving` 72000365, 72000388 and 72000561 at f59f6d4b, once `checkOnceByName` [had lost its excuses](checks-forbade-true-marks.md).

**How it showed.** A new phone showed a message that the old one had shown, with no mark, though all three owners had that ack.

**Cause.** The mailbox had moved, and its new owners did not count the ack. So they showed it to nobody.

**Fix.** Owners show a recipient such acks too. They hide nothing, since a thief can sign them, but the message is marked `may_repeat`. So is one that comes again only for its files.

**Cost.** A liar can put that mark on a replacement's mail. Owners of 3.0.0 show no such ack.

**Test.** `TestAFormerPhonesAckThatDoesNotCountMarksItsMessage`.
