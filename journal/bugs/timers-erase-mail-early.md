# Timers erased mail that was not due

Covers `mail-expiry-takes-unfetched-file`, `mail-future-dated-renewal-erases-unread-mail`,
`trust-corrected-date-keeps-expiring-mail`, `mail-relay-clock-jump-purges-set-aside-mail` and
`wrong-declined-file-shown-complete-to-sender`; and `mail-clock-jump-erases-timed-file`.

**Who found it.** Independent tests of the clients, of the device's folder and of wrong clocks.

**How it showed.** A disappearing message went while its file was coming, and its sender saw `complete`. One roster dated two days
ahead erased every unread message with less life left, and mail that came under it outlived its timer by as much. So did a change of the device's own clock. A relay whose
clock was a month ahead for a minute purged the mail that it had set aside.

**Cause.** A life began with the letter. Lives were measured on the clock that gates sending, which a roster's date pushes
forward on purpose. One ack stood for "fetched" and "given up". The purge trusted the wall clock alone.

**Fix.**
- A life begins when no attachment is awaited, and nothing is erased while one is.
- Lives have a clock of their own (`endpoint/expiry/clock.go`), which runs with the uptime.
- A file that was given up before it had come is acknowledged as missed.
- A relay purges only when its clock and its roster's date both say that the time is over. A device forgets the ids that
  keep a message from being sent or shown twice by the same two witnesses.

**Cost.** One small write a minute while a device holds timed mail. A timed message whose file is put off stays until the user
fetches or declines it. A sender can't tell a declined file from one that a restore lost: relays check the ack's signature, which
covers one bit.

**What can't be fixed.** Across a reboot, the wall clock is the only witness of the time that has passed. An offline phone that
boots with its clock a day ahead looks exactly like one that was off for a day, and must erase before it can be read.

**Wrong guesses.** The first draft forgot at each start that a file had been shown as lost, so a device that runs only briefly would
have begun that life again for ever. The want now stores it. An independent attack then showed that the first clock gave up
all the time that a phone was off under a roster from the future. It now trusts a wall clock that has not gone back, and otherwise
gives up only the difference. A record of calls under load showed that a message had no `expires` while
its file was coming, so that it passed for one that stays. It now shows the soonest that it could go. An independent test of timers found that the 72 hours
after which a file is given up were still on the wall clock, so a jump of that began the life. They are now on the clock of lives.

**Tests.** `lives_test.go` and `restored_files_test.go` in `internal/endpoint`, `TestNoWrongClockPurgesWhatIsSetAside`, and the simulation, in which every third message
is timed (`sim/lives.go`).
