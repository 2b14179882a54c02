# A stranger could give a damaged mirror an old roster

Covers `roster-any-put-ends-a-mirrors-withholding`.

**Who found it.** An independent test of the operator's tools.

**How it showed.** A mirror whose kept roster was damaged served nothing, as it should. A `PUT` of the burned cell's roster, from anybody, had it serve and keep that.

**Cause.** One damaged file lost the mirror all it knew, and it cannot tell `publish` from a stranger.

**Fix.** It keeps the roster twice, and starts from the copy if the first file is damaged. It then serves at once, and refuses older rosters.

**Cost.** One more small file, and a second sync for each roster.

**What cannot be known (N25, a limit of the threat model).** If both files are damaged, or the only one that 2.0.0 left, the mirror takes the first roster that it is given, and `status` warns if that is old.
Refusing its start file again would not help, since a stranger can bring the next old one. Refusing all would shut the last way out of a seizure.
A date is no better: refusing rosters issued before the damaged file was written would also refuse the burn that it held. With both files gone, a mirror has just what a new one has, and `publish` has no key
that a stranger lacks. The harm is small, since no device goes back, and a mirror that serves nothing hides the burn as well.

**Tests.** `mirror-copy.txtar`, and `TestAMirrorThatHasLostItsRosterGoesOnFromTheLiveOne`.
