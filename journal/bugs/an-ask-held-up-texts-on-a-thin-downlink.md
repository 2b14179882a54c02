# An ask held up the texts of its own conversation

**Found** by reading, before any release.

**Cause.** A sender judged only its own link. From a fast one it asked 10 s after its second text, in the middle of the conversation, and the owner pushed that at once. At 2 kbit/s the slowest of 20 texts took 6.6 s, and 44 s at a phone that returned to 11 asks.

**Fix.** Below 24 kbit/s an owner keeps asks and grants back until the mailbox has been quiet, by the sender's own rule. It then sends a notice of one. The slowest texts take 3.2 s, and under 5.

**What is left.** A text that ends a quiet spell can still meet one, for up to 6 s. Never asking on a thin link would end that, but those users would never be protected. Cut into six letters, each piece
would still take 2 s, and the whole twice as long.

**Tests.** `TestNoAskOrGrantComesDownAThinLinkThatIsInUse`. `TestALeadCannotKeepAnAskFromAThinLink` guards the new rule.
