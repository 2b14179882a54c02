# An upload stayed with a relay that trickled its answers

**Who found it.** `TestAnEntryThatTricklesManyFilesIsLeft`, when another change moved what its seed draws. It had failed on 2 of 40 seeds before.

**Cause.** An entry was left only below a quarter of the link's rate. Handshakes show only the least that a fast link carries, 30 kB/s here, so 16 kB/s passed.

**Fix.** Below two thirds of that rate another entry is tried, twice at once and then every two minutes. Each try sends one window again.

**Test.** The same one, which now passes on 60 of 60 seeds.
