# A roll call could be made up in another's name

K45. Noted when [recovery](roll-call-after-a-lost-store.md) was built.

**How it showed.** An altered program answered a question that was never asked. The supposed caller listed it as her own. `remind` then sent
its words to a whole team in her name, and her device sent them by itself to the liar's next phone.

**Cause.** An answer had no proof that the caller had asked.

**Fix.** The caller signs each call, and every answer brings that warrant back, with [the signer's card](a-warrant-lacked-its-card.md).
Phones of 3.0.0 keep none, and their calls for help must not be lost. So a table without one is kept as `unconfirmed`. It is listed only for a second phone or a call
for help, and its words go to no other phone until the user gives the question herself.

A keyed hash in the salt would have come back from 3.0.0 too, but a new phone could not check it.

**Cost.** 67 bytes in each note, and a card in each stored call. A caller whose whole team runs 3.0.0 needs `--question` to add people to a recovered table.

**Still the phones' word.** The start and the number who were asked. A liar can make the call last longer or show more people as `unknown`, never the reverse once an honest phone has replied.

**Tests.** `hostile_test.go` in `internal/app/rollcall`: `TestNobodyMakesUpACallInAnothersName` and the three after it.
