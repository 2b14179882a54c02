# A new owner replied before it had the acks

`Harsh` seed 300330 restored both ends of a pair two seconds after their cell was retired. The phone asked its new owners about mail that its lost store had
taken. They had the letters but not yet the acks, and replied that they knew of none. So the phone showed the messages again, out of order and unmarked.

**Cause.** An owner served questions as soon as it had caught up with letters. Answers are copied after those.

**Fix.** For 6 s after a start or a roster, an owner replies to no question until it has all answers. The asker tries again, and a restored phone waits 10 s.
The newest day's answers come first, so this covers most of them. The silence must end, because a relay that is down never gives its answers. What is left is the threat model's limit on old mail.

**Test.** `TestANewOwnerRepliesToNoQuestionWhileItsAnswersAreOnTheirWay`, which failed at its first reply.
