# A burned relay could watch who had mail waiting

**Fixed.** An independent test of the relays found it.

**How it showed.** A former relay of one cell asked another cell for the hash of a name's bucket, and saw her mail come and go.

**Cause.** Any relay that may hand mail in could compare the table of mail, though only cellmates ever do.
Reading the code showed a second way. A relay that offers answers is sent the digest of the owner's own page for a range that the offerer can narrow to one name, which shows when she takes her mail.

**Fix.** Only a cellmate is told hashes of mail. A relay that never sat in the cell is asked for its pages with no digest and no cursor of the owner's.

**Cost.** In a move, the second and third former owners send their pages of answers, where they could say "the same".

**What remains.** A relay that has seen a letter can ask whether that very letter still waits. A burned relay can still compare the answers of its own former cell.

**Test.** `TestARelayOfAnotherCellLearnsNothingOfWhoHasMailOrHasTakenIt`. Script: `v5-core-a-burned-relay-watches-who-has-mail-waiting`.
