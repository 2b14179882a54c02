# A slow clock sent past the expiry, and a glitch stopped sending for good

Covers `roster-slow-clock-sends-before-it-asks`, `roster-slow-clock-uploads-on-reconnecting`,
`roster-rebooted-phone-never-asks-its-home-relays` (also with `HOME_DOWN=1`), `roster-clock-forward-then-back-gains-time`,
`roster-stopped-clock-takes-mail-after-expiry`, `roster-time-unknown-outlasts-the-mirrors-word`,
`roster-glitch-outlasts-a-slightly-slow-clock`, `clock-back-undoes-true-expiry`, `roster-glitch-short-of-expiry-outlasts-a-slow-clock`, K18 and K30.

**Who found it.** An independent test of time and expiry, with the programs in time namespaces.

**How it showed.** A laptop whose clock had stood still for six days sent 30 of 30 messages a day after the expiry, with every relay
saying "expired". Others refused for good under a valid roster.

**Cause.** Relays gave one bit, current or expired, and one "current" cleared the doubt for good. So the device never learnt how slow
its clock was. Three unanswered questions cleared it too. Taking back a jump forgot the time from before it, and so was refused for a slow clock.

**Fix.**
- Each Welcome already had the relay's clock. The device keeps the time that two home relays bear out, and runs it on by its uptime.
- After a reboot, a first start or a new epoch, until two of them agree, letters leave only under a live "current". Silence opens nothing.
- When other cells are silent the home cell is asked, and its "current" counts beside any good proof.
- The time from before a jump past the expiry is stored, and a jump is taken back no further. Any other expiry is undone only by the home cell.
  The first fix let any cell do that, and a later test gained a roster's whole journey so.
- `send` waits for that word before it takes a message. The floor is stored every five minutes, not hourly.

**Cost.** A rebooted device that can hear only one relay uploads nothing; it could save nothing either. Two home relays with fast clocks stop
its devices until they are put right. Twelve times as many writes of the trust state.

**Left.** A device that was off with a stopped clock, and reaches nobody, cannot know of the expiry. It queues messages, and none leaves.
One that hears fewer than two home relays can upload until its next proof, within 45 s of the expiry.

If a device's clock and two home relays' clocks are all turned back after the expiry, that is just what a glitch of all three looks like when it is put right, and the device sends again.
No rule can tell them apart, and refusing both would stop a cell until the next roster. The roster's date and the device's own running time still bound it: it gains only the time that
the roster took to reach it, and the time that it was off.

**Tests.** `renewal_test.go` and `slowclock_test.go` in `internal/endpoint`. The simulation now fails any upload over 45 s past the expiry, whatever the device's clock.
