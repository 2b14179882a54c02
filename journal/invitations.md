# Invitations: a shared secret, and an enroller that stays online

**Problem.** Requests and passes need two files to cross between each device and an operator. For 40,000
devices that is 80,000 hand-overs. We wanted one list, and one step on each device, with keys that never
leave the device and relays that cannot enrol anybody.

**Options.** These were weighed on paper; only the third was built.

1. *The invitation holds a ready card and its private key.* No enroller is needed later, but the key is made on
   the operator's machine and sits in a mailbox for good. Rejected.
2. *The invitation is a voucher:* the enroller signs a one-time key, which signs the device's keys. No enroller is
   needed later either. But nothing records its use, so "one use" would need relays to agree on who was first,
   and they agree on nothing. Every card would also grow by a key and a signature, 96 bytes on about 145.
3. *The invitation holds a secret that the enroller redeems,* through any relay. Use is recorded in one place, and
   cards stay as they are. The price is that `driftwood-ops redeem` must run, with its key unlocked, while
   people join. [It stops by itself](asking-first.md) when they do not.

**Details that follow.**

- The secret has 128 random bits, so nothing can be guessed offline and no password-authenticated exchange is
  needed. HKDF gives an id and an AES-GCM key for each direction. The answer is bound to its call.
- Whoever has seen an invitation can also seal an answer. So the device checks the pass against the network's
  fingerprint and its own keys, and believes nothing else in it.
- The ledger stores a salt, and the secret is an HMAC of it under the enroller's key. A stolen backup of the ledger
  therefore admits nobody, and running a list twice can give the same invitations without storing them.
- A call with an unknown id gets no answer, because it may be for another enroller, and a refusal that is not
  sealed could be any relay's. The cost is that a device whose enroller has lost its ledger waits a minute to fail.
- The text is base 32 in capitals. QR codes have a dense mode for that alphabet, and it can be read aloud.

**The ledger is opened for each transaction.** bbolt locks its file, and `redeem` runs all day. Holding it open would
lock out `revoke`, the one command that cannot wait.
