# A roster that was published meanwhile failed a revocation

Covers LD4.

**Who found it.** An independent test of the desk.

**How it showed.** A renewal was published while the passphrase was typed. `revoke` said that too few relays had answered, and the `republish` that it advised failed too.

**Cause.** A desk counts only answers under its own roster, and nothing took the newer one.

**Fix.** That failure has an error of its own. `revoke`, `leavers --revoke` and `withdraw` then find the live roster, with the usual warnings, and run again. So does `enrol`, unless it has signed.
The other commands say that a roster was published meanwhile, and can be repeated.

**Cost.** None without such a roster.

**Test.** `TestARevocationFollowsARosterThatIsPublishedWhileItRuns`.
