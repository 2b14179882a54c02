# Rosters are signed notes

**Problem.** A roster must be pushed as one blob over thin links, be carried by mail and on memory
sticks, never roll back, and outlive the theft of the key that signs it. The Update Framework (TUF)
is the standard answer to much of that, and has a Go library.

| option | for | against |
| --- | --- | --- |
| TUF, with go-tuf | Reviewed, and has a conformance suite. | It cures a fast-forward by forgetting versions, which breaks P1. It has no signed issue time to build a time floor from. It pulls several files in turn, where we push one. Its timestamp role wants an online key, or signing as often as ours. |
| Packed binary | Smallest. | An operator cannot read or compare two, and mail needs armour round it. |
| Signed notes (chosen) | The signature covers exact text, so there is no canonical JSON to disagree on. People can read it. | We own the chain logic and its tests. |

We did not build the other two. Size did not decide: a roster of 60 relays is 6,174 bytes as text
and 3,026 compressed, of which its 61 keys alone are 1,952.

**What we took from TUF.** Roots are walked one at a time, each signed by the old threshold and by
the new key. A key votes once. Expiry plays no part in following the chain. Bytes, records and
signatures are capped. Hashes tie documents together. An equal version changes nothing, and a
failed update never blocks the next. Its list of attacks is the outline of our tests.

**Where we differ.** The keys that replace a root are committed to by hash, and never sign rosters,
so a thief of the root cannot rotate it. Each root has a range of 10⁹ versions, so versions are
never forgotten. An expired roster is stored, since it proves that older ones are dead.

**Two words to a line.** A signed note breaks if one line end changes, and mail programs change
them. Undoing each known change (CRLF, quoting, wrapping) cannot be complete, because a wrapped line
is ambiguous. Base 64 armour is safe, but unreadable. Instead every signed line is exactly two
words, so the text can be rebuilt from the words alone, and no white space matters. The price is
commas inside a relay's line. All of 11 variants of a saved roster (line ends, encodings, blanks)
read as the original; vectors add quoting and rewrapping.

We write and check signature lines ourselves, in about 30 lines, because we count keys and strip
unknown signatures anyway. A test opens our notes with `golang.org/x/mod/sumdb/note`.

**One valid form.** The reader writes what it has read back out and compares. That one check stands
for all the rules on missing, repeated and misplaced lines, and on spellings of numbers and times.

As a check on the manual, a throwaway client in JavaScript that follows it, with Node's own Ed25519
and DEFLATE, gave the stated result for every vector. It shares an author with the Go code.

**Checksums on keys.** A mistyped successor fingerprint would show only on the day that it is
needed. Three bytes of checksum on every key cost about 180 bytes in a roster of 60 relays.

**Left out.** A key record has no expiry. One would bound how long a thief can keep a device that
reaches no recovery address and no honest neighbour, but a missed ceremony would stop the fleet.
