# One laptop counted as two members

Rows R13. Found by other projects' bug reports, in 3.0.0.

**How it showed.** A laptop on cable and Wi-Fi was counted twice.

**Cause.** Addresses were counted.

**Fix.** Six bytes of each advert's nonce hold a mark of the name, masked under the camp's code. Members count marks.

**Cost.** A nonce has 8 random bytes where it had 14. A device of 3.0.0 is still counted for each address.

**Test.** `TestAMemberWithTwoAddressesCountsOnce`, `TestOnlyMembersCanTellThatTwoAdvertsAreOfOneDevice`.
