# Bundles were unpacked only to be refused

**How it showed.** A bundle of 13 kB stands for 512 KiB. An entry unpacked, hashed and encoded all of that before it looked at the sender's place in line, so a thief's work there had no bound.

**Fix.** A bundle is refused whole unless all its letters could wait. What is unpacked is then served in turn, by its unpacked size.

**Wrong guess.** Refusing only when the line was full. Each letter that left then let a whole bundle in, of which 255 letters were refused.

**Test.** `TestABundleIsNotUnpackedForASenderWithNoRoom`.
