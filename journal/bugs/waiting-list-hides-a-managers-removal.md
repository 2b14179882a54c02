# A list that waits for the relays hides a manager's removal

**Who found it.** An independent test of camps, with `cases/bug-ways-waiting-list-hides-a-managers-removal`.

**The promise.** A device removes someone on the word of a manager on its own list (teams.md, TEAM-8).

**How it showed.** A member of a camp was made a manager, and heard of it a trip before a colleague did. He posted meanwhile. Once her list showed him as a manager, he removed someone.
Her phone acknowledged that. Two trips later it still listed that person, showed no doubt, and sent him her post.

**Cause.** By reading: his post made her phone ask him for the list. That had the founder's change, so it waits for `lookUp`, which only a live link answers. It goes on waiting after the founder's own copy has come,
since `waits` goes by the `needs` of its first judging. `nextNews` keeps all his later news of that team behind it.

**Fix.** Later news keeps its place behind a look-up only while the relays may soon answer it. Each new list also works out afresh whose keys must be looked up.

**Test.** `TestAListThatWaitsForTheRelaysHidesNoLaterRemoval`.
