# Someone whom a stolen phone added gets a member's posts

K43. Open. `TestKnownWhomAStolenPhoneAddedInSecretGetsNoPostAfterItsRevocation` shows it.

**Who found it.** The random test of forgers.

**How it shows.** While its key is still good, a manager's stolen phone shows one member an addition and its own resignation. After the revocation, that member's posts reach the newcomer
until some post has made a manager compare lists. She then takes the addition back (`TestWhomAStolenPhoneAddedInSecretBeforeItResignedIsTakenBack`, which 3.0.0 passes too).

**Cause.** The member took a true manager's word, and nothing later tells that from an honest addition.

**Why it is open.** Two fixes were reasoned through, and not built. Doubting all that an ended key gave would put whole teams in doubt whenever a manager changes phones.
Having each member report its list after each change would send a manager a thousand messages for one.
