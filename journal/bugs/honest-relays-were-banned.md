# A device banned its honest relays

Covers J1: `jam-returning-relay-cuts-off-recipient`, `jam-lying-owner-cuts-phones-off-their-own-relays`,
`jam-restored-senders-repeats-cut-recipient-off` and `liar-hoards-answers`.

**Who found it.** Independent tests under load, with one bad relay, and of the two ends. The simulation's new check found four more ways.

**How it showed.** After one relay's restart, a sender's restore or a lie in another cell, a phone had no home relay for minutes.

**Cause.** The flood guard charged a relay for every byte that was not new mail. That took in true letters whose ack the relay lacked, and
whatever an owner made it pass on. The simulation added chunks in flight when a download stops, letters that the device had asked for twice,
letters that waited for an inquiry, and mail under a card that the device's roster could not check yet.

**Fix.** Bytes are paid for, doubtful or blameable, and only the last bring a ban.

- A true letter is excused once on each path, and once more for each Want. A lead with many repeats loses the lead.
- An entry relay drops padded answers, and credits acks, headers and records apart.
- What an honest relay could have passed on for a liar is doubtful. Too much of that closes the link, which ends the liar's credit, and brings no ban.
- While no home relay serves the device, a ban lasts only four times as long as the flood took the link, or 5 s.

Most repeats no longer happen: see [acks-were-forgotten.md](acks-were-forgotten.md).

**Cost.** A liar that has recorded a device's mail, or is its entry relay, can flood it once on each link without a ban: about a fifth of the
link's time at worst. A repeat now costs a signature's check while its relay is in debt.

**Failed attempts.** Excusing only the lead's repeats missed a standby that pushes all that comes before a letter it was asked for. Letting an
entry relay's credit lapse was dropped on paper: acks and receipts of blobs rightly come minutes later.

**What is left.** An owner's hoard can still cost a device one reconnection. The simulation's check spares relays that a script has tapped.

**Tests.** `internal/endpoint/bans_test.go`, and `internal/testkit/sim/bans.go`, which fails any run in which an honest relay is banned.
