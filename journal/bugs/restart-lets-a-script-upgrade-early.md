# A restart of the service lets a script upgrade the folder early

`cases/bug-ops-restart-lets-a-script-upgrade-early` shows it.

**Who found it.** An independent test of the upgrade.

**How it shows.** Before the switch, the new `inbox --follow` works through the old service. When that service
restarts, the command takes the folder and upgrades it. The device then gets no mail until the switch, and there is no
way back.

**Cause.** A command whose holder has gone opens the folder itself (`app/share`), and every open upgrades. It does not
remember that the holder was an earlier release.

**Fix.** A command asks its holder for its release. After an earlier one it never opens the folder itself: it waits 15 s for the next holder, and then fails.

**Cost.** One more call to the local API for each command that works through another program.

**Test.** `TestACommandNeverOpensAFolderThatAnEarlierReleaseHasLetGo`.
