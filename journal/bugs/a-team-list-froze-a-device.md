# A team's list from any phone froze a device, or used up its memory

D1, IN6. Found by a review of the code, and by an independent test with large input.

**How it showed.** A list of 16 kB stopped a device for good, since it never got as far as its ack (D1). Thirty invitations of 25 kB each took 3.9 GiB, at every start (IN6).

**Cause.** Only a list's unpacked bytes were limited. A merge compared each edit with every other of the same name, an edit of one byte took 40 in memory, and nothing limited all teams together.
Cutoffs, farewells and the search for overlooked members compared every change with every other too.

**Fix.** `protocol/team/bounds.go` limits a team's edits, signers and members, and a merge counts its steps and gives up at 16 million. The longest true history takes under 600,000.
What follows a merge works on sets of bits. Before any merge or signature, a device drops what it has and what no manager signed, and it stops at the first bad signature.
Each signer's changes have 64 MiB of a device's memory, over all teams, and invitations 96 MiB in all. A stored invitation that is past those is dropped at the next start.

Keeping only the members in memory, and reading a history when it is needed, was weighed. Each small message could then have caused a large read.

**Cost.** A list over 64 KiB is compressed a little less. Two stolen phones can fill the room for invitations, where it took four.

**Tests.** `TestNoHistoryCostsMoreThanTheBounds`, `TestOnePhonesInvitationsTakeBoundedMemory` and `TestAFolderThatHoldsInvitationsPastTheBoundsOpens`.
