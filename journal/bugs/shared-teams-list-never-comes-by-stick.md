# The list of a team with two managers never comes by stick

**Who found it.** An independent test of camps, with `cases/bug-ways-shared-teams-list-never-comes-by-stick`.

**The promise.** Mail to a camp arrives after one trip (POU-1). The limits in camps.md say that such a list waits "for the relays", whose replies do come by stick.

**How it showed.** A team's second manager added someone who was in a camp, and saw the list as delivered. After five trips her phone still knew no such team, so she could not post to it.
The manual tells every team to have two managers.

**Cause.** A first list waits for a look-up of each signer but its sender. `Set.lookUp` uses `Cards.Refresh`, which no reply to a pouch answers.

**Fix.** A pouch asks about the signers of waiting changes. Two relays' replies to a pouch that was made after the news came count as its look-up. Both times are stored, so a restart loses neither.

**Cost.** Such a list takes one more trip than other mail.

**Test.** `TestAListOfTwoManagersComesByStick`.
