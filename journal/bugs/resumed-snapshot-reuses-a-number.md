# A resumed process used a letter's number twice (open for some recipients)

Covers K39.

**Who found it.** A reading of the code.

**How it showed.** A process that is resumed from a snapshot of its memory numbers its next letters as its original did, until it finds a link broken.

| What followed | Cause | Fix |
| --- | --- | --- |
| A relay that saw both letters learnt the XOR of the texts. | The number was the AES-GCM nonce. | The nonce is the letter's guard, an HMAC of its text and a random salt. |
| The second was shown as delivered, and never came. | An ack proved a number, and no content. | The recipient's tally of its letters' guards goes with the ack. A sender that finds it different sends all that is undelivered in a new chain. The recipient knows repeats by their salts. |
| Both messages had one id. | It followed from the number. | It follows from the salt. |

Release 2.0.0 cannot open a letter with that nonce. So a sender uses it only once it has a tally from the recipient's key, which 2.0.0 never makes. The header of such
a segment is one that 2.0.0 cannot open either. A recipient that goes back to 2.0.0 therefore acknowledges none of it, and gets it all after the next upgrade.

**Cost.** 17 bytes in each ack, and a row for each segment at each owner, which is written at each ack and kept for 30 days. A frame of about 20 bytes goes to the sender with a segment's first
ack, and with any that follows an offer or a repeat. Each pair sends one more header, when its form changes.

**What was tried.** A segment for each letter is exact, and needs no new format. It was built twice and dropped. An absent recipient could be sent 2,048 texts where 131,072 fit, and a sender
could have only 65,536 waiting in a cell, or 32 alerts to 2,000 people who are away. The flooded cell's test also failed. Releasing each letter only after a round trip would slow every text.

**What is open.**

- Letters keep the old nonce until their recipient has acknowledged one under this release, through relays that run it. A segment's first letter is always safe.
- An ack counts without a tally, since 2.0.0 makes none and some paths carry none. So the false `delivered` remains with such a peer, a liar, or an owner that learnt the ack in a round.
  It also remains if the resumed process restarts before it hears, and had written less than its original: that looks just like a restored backup.
- While the recipient is away, a receipt for a later letter shows the resumed one as `saved`. It is sent again only when the tally comes.

**Tests.** `internal/endpoint/clones_test.go` brings two runs of a device to one state by repeating their random numbers and their clock. No test resumes a real snapshot.
`TestKnownTwoTextsToANewRecipientStaySecret` shows what is open.
