# Plans noted the wrong spares, or were misread

Covers `trust-plan-brings-back-a-forgotten-spare`, `trust-discarded-plans-spare-gets-a-seat`, `trust-new-spare-dials-seized-relays`,
`wrong-plan-lists-a-rebuilt-servers-old-key`, `wrong-spare-is-lost-to-a-broken-plan` and `wrong-plan-heading-in-capitals-drops-cells`.

**Who found it.** Independent tests of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A suspect spare was seated by the next burn. | Forgetting only deleted its file, and the next plan noted it again. | The signer keeps the key, and the next roster lists its start for later signers. |
| A discarded plan's spare was seated. | Signing overwrote the notes. | A plan's spares lie under its version, and count while the log has that. |
| A new spare dialled seized servers. | Its peers came from the inventory. | They come from the folder's last roster. |
| A key that no longer existed was seated. | `plan` never dialled a server twice. | It dials each every time. |
| A spare whose key the desk failed to save was lost. | It answered the challenge only before its first roster. | It answers while it has its ticket. |
| `[[Cell]]` after `[[cell]]` dropped the earlier cells. | The decoder ignores case, and started the list again. | Two spellings of one key are refused. |

**Cost.** `plan` waits about two seconds, or three timeouts, for a spare that is gone. A forgotten spare that turns out sound needs a new key.

**What is left.** Until the next roster is signed, and past 64 of them, only that signer's folder knows a forgotten spare.

**Tests.** `TestNoPlanBringsBackAForgottenSpare`, `TestAPlansSparesAreDiscardedWithIt`, `servers.txtar`, `TestANewServerProvesItsKeyAndTakesOnlyItsOwnNetworksRoster`, `TestASettingSpelledTwoWaysIsRefused`.
