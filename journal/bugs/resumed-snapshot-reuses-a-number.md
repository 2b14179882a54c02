# A resumed process uses a letter's number twice (open, narrowed)

Covers K39.

**Who found it.** A reading of the code.

**How it shows.** A process that is resumed from a snapshot of its memory numbers its next letters as its original did. The number is the AES-GCM nonce,
so a relay that saw both learns the XOR of two texts. The recipient takes only the first, and its ack is shown for both.

**What was done.** A device now ends its open segments when it loses a home link, which a resumed process does within one keep-alive. Before, every later letter
collided until each segment was full. Now only those do that are written before the first link breaks. That costs a header for each pair after each loss.

**What was tried.** A segment for each letter closes it with no change of format. It was built and dropped: an owner keeps 2,048 segments for a pair, so an absent
recipient could be sent 2,048 texts where 131,072 fit now, and each text would carry a header and a card. On paper:

- A synthetic nonce would keep the texts secret. But 2.0.0 shows such a letter as garbled, and a sender can't know what its recipient runs. It needs a signal from
  the recipient, which leaves first letters out. It would not mend the false ack.
- Releasing each letter only after a round trip on one unbroken link is exact, and adds a round trip to every text.

**Tests.** `TestATextAfterALostLinkTakesANewKey`, and `TestKnownTwoTextsUnderOneNumberStaySecret` for what is open. No test resumes a real snapshot.
