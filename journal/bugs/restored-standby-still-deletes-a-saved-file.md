# A restored standby still deletes a saved file

**Who found it.** An independent test of the files that relays set aside.

**How it shows.** A laptop has put off a saved file, and is switched off. A standby that `restore` made from an older backup runs for 40 s. All three relays delete the file, and the laptop then shows it as lost. [The fix for this](a-standby-gave-up-the-first-laptops-file.md) holds only for a plain copy of the folder.

**Cause.** `answerGreeting` in `relay/ingress/greeting.go` marks claims only if it shows the device another store's answers. A restored store has closed its leaps in `History.start`, so it is shown none. The simulation's `Copy` sets no mark of a restore.

**Script.** `cases/bug-mail-restored-standby-still-deletes-a-saved-file`.

**Fix.** An owner also marks the open claims of a device whose greeting recalls refusals, as every restored one's does. So a file that such a device later declines may be set aside too. A standby that runs 3.0.0 recalls nothing, so upgrade it first.

**Test.** `TestAStandbyLeavesTheFileOfALaptopThatIsOff`, which now tries both kinds of standby.
