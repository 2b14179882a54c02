# A lender kept dialling an old address

**Who found it.** A reading of the ways out of a camp, as a lead. Only its test has shown it.

**How it showed.** A host name had moved, and something still took connections at its old address. Every borrower's link went there.

**Cause.** A dial for somebody else has no handshake, so the remembered address always won.

**Fix.** That address and a look-up take turns to go first. Always looking up first would let a lying name server win in the same way.

**Cost.** While one of the two is wrong, every second such dial fails.

**Test.** `TestADialForAnotherReachesANameThatHasMoved`.
