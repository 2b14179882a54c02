# Two clocks gate sending

**Problem.** P4 needs a device to stop at a roster's signed expiry even if its clock is turned back.
Yet one glitch forwards must not stop it for good.

| option | fails when |
| --- | --- |
| Wall clock alone | The clock is turned back. |
| Store the highest wall time seen | The clock once says 2099. |
| A floor of signed issue times and running time, and a flag once expired | A device joins with a roster that is six days old, and its clock is then turned back. The floor starts at the issue, so the device sends six days too long. |
| That floor, and a second clock that takes in wall time but lasts for one roster (chosen) | A glitch forwards shortens that one roster's life. The flag pays the same price for a glitch past the expiry. |

The second clock makes the flag needless: it never runs back, so once past the expiry it stays past.

If the second clock fell back to the floor at every roster, a device whose clock was already turned
back would gain the seconds between signing and arrival. So a lead of under a minute is carried over.

After a reboot the new uptime is not added to the floor. That time has surely passed if the folder
has stayed on one machine, but a folder copied to a server that has run for 100 days would be
locked out.

**What a test found.** Cutting the power at the very moment of expiry, before the write that records
it had landed, brought the device back with a roster that was not expired. The clock is now also
stored two seconds before the expiry, and a reboot that finds it there counts the roster as expired.
After a sleep or a jump past the expiry there is no such warning, and the gap is the length of one write.

**Two copies, written in place.** Writing a new file and renaming it needs free space at the moment
of a burn. Two padded files that are overwritten in turn need none. Repair from the spare is a
rollback unless both held the value before it was used, so loading also makes them equal and syncs
them, and after a failed write the doubtful copy is written first.

## Details that `docs/rosters.md` gave until 5.0.0

A device does not simply trust its system clock. It keeps three times of its own, and sends only while the
last two are both before the roster's expiry.

| Time | What advances it | When it is reset |
| --- | --- | --- |
| The **floor**: the earliest that the true time can be | The signed dates of rosters, and the time that the machine measures while it runs or sleeps | At a new root, or a roster signed with `--new-clock-epoch` |
| The **effective time** | The floor, the measured time, and any later reading of the system clock | At each new roster |
| The **relays' time** | What two home relays say at each connection, and the measured time since | As for the floor |

- Turning the system clock back gains no time for sending, and nor does a slow clock.
- If the system clock jumps past the expiry, sending stops until it is put back and relays call the roster
  current. The time that had passed before the jump still counts. If the roster has expired in any other way,
  only the device's home relays can overrule that.
- At a new roster, the effective time drops to the floor. A small lead is kept, since that is the time that
  the roster took to arrive. It must be under a minute, and under a quarter of the roster's life.
