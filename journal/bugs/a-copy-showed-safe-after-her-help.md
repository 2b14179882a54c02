# A copy showed `safe` after her `help`

**Who found it.** It was [left open](tables-that-lacked-a-call-for-help.md) in 5.0.0 (K18).

**How it showed.** With the starting seat dead, and her duty addresses elsewhere, the other seats showed `safe` for up to three minutes after her `help`, or 17 once the roll call had ended.

**Cause.** Only the starting seat was told.

**Fix.** Her phone tells every seat of that address. A copy holds the `help` as it does one that the table has lost, and hands it to the starting seat. The note is written only once the device has relays, so that an answer which she cancels before then leaves nothing behind.

**Cost.** Two more letters for each seat, for a `help` that does not ring at that desk anyway. A phone of 5.0.0 sends none, and a seat that has no copy yet ignores it. There the copy's age remains the only guard.

**Test.** `TestTheCopiesShowHerHelpAtOnceThoughTheStartingSeatIsDeadAndHerDeskIsAnother`.
