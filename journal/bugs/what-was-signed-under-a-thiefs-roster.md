# What a desk signed under a thief's roster was wrong once the root was replaced

**Who found it.** An independent test of the desk. Each row is its script.

| Script | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `trust-adopt-signs-a-root-thiefs-cards` | A thief of the root listed an enroller, took a name with it and retired it. After `adopt`, his phone kept the name through the succession. | `adopt` signed again whatever the live roster's retired enrollers had signed. So did `enrol`, for a key that held its name. | Both refuse while the live roster has other enrollers than the operator's own. | `adopt-foreign.txtar` |
| `trust-revoke-under-a-thiefs-roster-spares-an-invitation`, and its `show-replace` | `revoke` and `withdraw` exited 0, and after the succession an older invitation admitted a phone. A phone from `enrol --replace` was cut off. | The thief's roster left out a desk. New records counted on from what was left, and so did not outbid that desk's. | They also outbid each enroller that was dropped since the operator's own roster. `leavers` sees their invitations too. | `desk/thief_test.go` |
| `trust-ledger-judged-by-a-thiefs-roster-revives-a-phone` | `adopt --from` a folder that no thief had touched gave a revoked phone its name back. | The ledger noted who holds a name by the live roster, under which the revocation was void. It would have vouched for a thief's card in the same way. | It vouches for a key only if the live enrollers, the operator's own and all that were listed since agree, and keeps the ends of her own. `adopt` lists a name on which they differ. | `TestABackupForgetsNoRevocationUnderAThiefsRoster`, `TestABackupVouchesForNoCardOfAThiefsEnroller` |

One of those enrollers may be the thief's, and can sign the highest serial that there is. So only numbers that a true desk reaches are outbid: below 512, or up to 512 past the first release's.
The rule for who holds a name is unchanged, and its models have no stolen root.

**Left as it was.** While the thief's enroller is still listed, a revocation has to outbid it to take effect. If he has signed the last serial but one, the revocation takes the last, and the name then
gets no device until every enroller is replaced. Refusing instead would leave the lost phone working.

**Cost.** After another folder has published a change of enrollers, `adopt` needs that file with `--roster`, or `status --accept`. Cards that a desk reads
from an enroller before it has accepted that one come back from that enroller's own backup, or by `--trust`.

**Changed scripts.** The second row's scripts had the thief publish with `--override` from a new folder, which [is now refused](override-checked-no-enroller.md). In copies he gives his roster
to the mirror. They fail before the fix and pass after it.
