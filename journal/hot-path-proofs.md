# MACs on the hot path, signatures at hand-on

## The problem

At `baseline` (7a9ece8) each of three owners verified a letter's signature and signed a receipt, and
the sender verified two receipts. That was most of what an owner did.

## The options

| | Ed25519 throughout (`baseline`) | **Pairwise MACs** (9ed35fd) |
| --- | --- | --- |
| An owner's check of one letter (`BenchmarkOwner`) | 82 µs, and then a signature | 1.4 µs, receipt included |
| Relay CPU a message at 2,000 a second | 1,586 µs | 980 µs |
| p50, p99 | 2.8, 15.5 ms | 2.0, 6.0 ms |
| p99 until saved | 21 ms | 9.8 ms |
| Link bytes a message | 1,487 | 1,415 |

The last four rows are one run each on the same machine. The MAC side was taken a few commits after
9ed35fd, and also has a cheaper way of calling the kernel, so not all of that gain is the MACs'.

We did not build one signature for a batch. At a real cell's load, a hundred messages a second, a
batch would hold one letter.

## Why it is safe

A receipt has one reader, the sender, and nobody hands it on. So a MAC proves as much as a signature
did, in 12 bytes and not 64.

A letter is handed on, so it stays signed. But nearly every letter is acknowledged within
milliseconds and never is. The sender adds a tag for each owner, and the signature is checked only by
a relay that gets the letter from another relay.

That opens one hole. A sender can tag a false signature, and its letter could then never be handed
on, so its cell would never be settled. A relay therefore audits what a peer has refused, and drops a
false letter with those that depend on it (`relay/audit.go`). Only that sender's mail is affected.

Marks were never signatures: [they are a hash chain](letters-and-conversations.md).

## What it did not buy

A letter still carries its 64 bytes of signature, and now 36 of tags. They are the largest part of
[what a message costs](link-bytes.md) beside its body and TLS.

## Keeping keyed HMACs

A keyed `crypto/hmac` is six objects on the heap, and a relay has a key for each device. 1f6157c therefore wrote HMAC
out over `sha256.Sum256`. We would rather have the library's. `BenchmarkOwner`, with two tags, on a busy machine:

| | µs | Allocations |
| --- | ---: | ---: |
| Written out | 3.6 to 4.6 | 1 |
| The library's, keyed for each tag | 12 to 17 | 13 |
| **The library's, kept for the pairs in recent use** | 3.0 to 3.7 | 1 |

A relay keeps about a thousand at most, and a device 18. Any other pair pays the second row's price for its next tag.

### Written out once more, and taken back again

cc8afa08 wrote it out again, for the roll, which uses each key once. We then timed one tag for each of a million keys, in processor time with the collector's, three times each on a busy machine.

| | µs | Garbage, bytes | Kept for each device, bytes |
| --- | ---: | ---: | ---: |
| Written out | 0.44 to 0.46 | 0 | 0 |
| **The library's, keyed for each tag** (the roll) | 0.97 to 1.03 | 480 | 0 |
| The same, on two SHA-256 states that are reused | 0.78 to 0.81 | 224 | 0 |
| **The library's, kept** (the pairs in recent use) | 0.29 to 0.31 | 0 | 592 |

Each relay tags each device every 26 s. So the library costs it 0.08% of a core with 40,000 devices, and 2.1% with a million. Keeping every key's state would be quicker still, but takes 592 MB at that size.
A message costs a relay the same either way: 43, 48 and 49 µs written out, and 43, 49 and 47 µs with the library, in `BenchmarkCell` runs side by side.
That is no loss for which to keep cryptography of our own, so the library is back. Reusing the two states would save a fifth of the roll's tags, and was not worth a trick.
