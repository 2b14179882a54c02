# A restart put `delivered` off for minutes

**How it showed.** A sender restarted with mail waiting for 999 phones that were off. It learnt of the thousandth's ack over 100 s late, and a timed post's life starts only then.

**Cause.** An ack finds its sender by the link on which the letter was last offered. After a start that takes one poll for each recipient, of about 150 bytes. Polls have at most 250 bytes a second on any link, so that repeated ones stay cheap.

**Fix.** On a link of 256 kbit/s or more, a run's first poll for mail of the last hour has a 32nd of the link, with no ceiling. In the simulation, with 400 others waiting and the oldest message delivered, that took the wait from 229 s to 15 s.

**Cost.** Such a start sends 150 bytes for each of those recipients at once, where a short run sent only some.

**What is left.** Older mail and thinner links keep the old pace. An ack that found its sender by name would need no poll, but the sender's cell would have to keep it while she is away.

**Test.** `TestARestartedSenderSoonLearnsOfOneDeliveryAmongManyThatWait`.
