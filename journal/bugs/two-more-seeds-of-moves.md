# Two more seeds of moves

**Who found them.** Fresh seeds of `Moving` at 1120191b. Neither lost mail.

| Seed | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 32000470 | A lost store was never called made good, though the burned relay had handed over. | One seated relay and one burned relay knew that an earlier burn was mended. Two of either kind were believed, but not one of each. | One of each is enough, where the burned one's hand-over is believed too. | `TestALostStoreIsMadeGoodOnTheWordOfACellmateAndOfARelayThatHasHandedOver` |
| 32001655 | A new phone had not reported stranded mail after two minutes. | Each letter from a restored sender made it look, and each look doubled the wait for the next. | Such a letter starts the waits short again. | `TestLettersAfterBreaksDoNotPutOffTheNextLookAtAPartialList` |

A first guess at the second was that owners called their lists whole before they had taken over. They do not.

**Cost.** A few more looks, of one small frame each.
