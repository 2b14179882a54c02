# A backup's old "safe" lost its doubt

**Who found it.** A review of [the rule that no clock earns `late`](../order.md#no-clock-earns-late), by reading every use of that mark. No release had the fault.

**How it showed.** She answers "safe" offline after a reboot, and is backed up. That answer never leaves. Later she writes "We are trapped", and then the backup is restored and sends the old answer. The caller's table showed her as safe, and a gap from her no longer counted either.

**Cause.** A roll call took any note that was not `late` as having come in its turn. Such a note was `late` in 4.0.0, and had become `order_unknown`.

**Fix.** The inbox tells roll calls when a message is older than mail that has been shown, if phones' clocks are right (`SeemsLate`). They treat it as they did in 4.0.0: her row keeps a doubt, and she is asked again. The inbox's marks do not change.

**Not chosen.** To doubt every answer of unknown order would also catch a backup whose clock was fast. But it would doubt the first "safe" of every new or restored phone in a camp. [A narrower rule](a-fast-clock-made-a-backups-safe-count.md) has since caught it.

**Test.** `TestABackupsSafeThatSeemsOlderThanHerOtherMailMakesNobodySafe`, which passes on 4.0.0 too.
