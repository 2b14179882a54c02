# Teams and positions leaned on cards and serials that a change of enrollers takes away

**Who found it.** An independent check of a loaded network's record: `trust-disowning-freezes-a-replaced-managers-team` and `mail-disowning-reuses-a-replacements-positions`.

**How it showed.**
- A removal that waited on the relays while its enroller was dropped was delivered, and then dropped in silence. That member's posts went on reaching the removed one. An ordinary change of enrollers was enough.
- If the manager's phone had ever been replaced, a member who was removed before a disowning could never be added again, and a new phone got no list.
- A replacement after a disowning used the lost phone's inbox positions, so a script passed over new mail.

**Cause.** A list and a relay's copy of a stamp each carry a card, which becomes void. And `adopt --from` starts serials again at 1, while lists are ordered by serial first.

**Fix.**
- A list with a void card counts if it is the manager's own mail and its key still holds the name or signed the list that is held.
- Lists of one key go by their versions. A row without a list gives way if its serial is above the manager's present one.
- A manager that is asked for a list which no card proves signs it again, with the same version.
- A relay shows a lost phone's stamp with the card that `adopt` signed for that key. The limit on the leap that follows starts above every phone's range.

**A first fix fell short.** It needed the manager's adopted card, which one member in ten did not have yet (`trust-list-still-dropped-across-a-rotation`, from an independent test of the fix).

**Considered and not done.** Letting `adopt` keep the old serials would remove the cause. But a restored card would then beat an enrolment that its desk has not seen, where it now ties with it and nobody holds the name.

**Open.** If the relays have also lost the stamp, a replacement after a disowning can start lower than its predecessor. Nothing else then records that phone's range, and a count of the keys that its card ends does not give the old serial.

**Cost.** One more copy of a list to each member after a disowning.

**Tests.** `internal/endpoint/team_enrollers_test.go` and `adoption_positions_test.go`.
