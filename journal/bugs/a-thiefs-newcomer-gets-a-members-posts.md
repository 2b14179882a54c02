# Someone whom a stolen phone added gets a member's posts

K43.

**Who found it.** The random test of forgers.

**How it shows.** While its key is still good, a manager's stolen phone shows one member an addition and its own resignation. After the revocation, that member's posts reach the newcomer
until some post has made a manager compare lists. She then takes the addition back (`TestWhomAStolenPhoneAddedInSecretBeforeItResignedIsTakenBack`, which 3.0.0 passes too).

**Cause.** The member took a true manager's word, and nothing later tells that from an honest addition.

**Fix.** A member stores whom it lists on one phone's word, until another manager's post or change shows the same list (`newcomers.go`). With one manager, any earlier member's will do.
Before a post or a roll call it looks that phone up. If it has ended, the device asks those witnesses, and the post waits for one of them or for the user.

| Also considered | Why not |
| --- | --- |
| Doubt all that an ended key gave | Whole teams would be in doubt whenever a manager changes phones. |
| Each member reports each change | A thousand messages to a manager for one. |
| Post to all but the newcomer | A true newcomer would miss an order, and a roll call would not ask her. |

**Cost.** One look-up before each post, for up to 30 days after an addition that no witness has shown. If the phone has ended and the witnesses are off, a post is refused until the user answers.

**What cannot be known.** A revocation, by a device that has no link as it posts.

**Tests.** `TestWhomAStolenPhoneAddedInSecretGetsNoPostAfterItsRevocation`, and the two after it.
