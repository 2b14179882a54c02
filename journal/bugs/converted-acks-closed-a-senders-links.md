# Acks of converted letters closed their sender's links

**How it showed.** A sender had 100,000 saved texts at the upgrade, and stayed connected while its recipient took them. It closed a link 65 times in four minutes, for "much that is of no use".

**Cause.** An owner passes each ack back by the ways on which that sender's letters have come. The sender had uploaded its new sealings, so it also got an ack for each converted letter. It knows no
such id, and so paid the relay nothing for them.

**Fix.** A converted letter has no way back (`mailbox.Queue.Origins`).

**Test.** `TestTheAckOfAConvertedLetterDoesNotGoToItsSender`.
