# A cell that takes over from relays of 3.0.0 saves no mail during the move

Open. `cases/bug-mail-move-from-old-relays-saves-nothing` shows it.

**Who found it.** An independent test of mixed networks.

**How it shows.** A network's only cell runs 3.0.0, and is replaced by new relays. It holds 1,500 texts for an absent phone, and each of its relays can send 500 kbit/s.
A text for another phone stays `queued` for 149 s. It is saved in 0.01 s if all six relays are old, or all are new.

**Cause.** A relay of 3.0.0 offers its revocations only after a round's mail. A new owner refuses every upload until it has them (`serves` in `relay/owner/upload.go`).
