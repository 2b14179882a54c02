# A camp's phone brings a deleted roll call back

**Who found it.** An independent test of the [repeated call for help](standby-never-hears-of-a-call-for-help-from-a-camp.md), which brought it.

**Promise.** `delete` erases a roll call and its table (CALL-14), and a message comes once (MAIL-1).

**How it showed.** With no fault, a caller dealt with amina's call for help, closed the roll call and deleted it with `--despite-help`. Her phone has a camp's code.
When it next connected, the roll call was back with its question and her row, and "HELP: Two injured" was in his inbox a second time. That can recur for two days.

**Cause.** `repeatHelp` in `app/rollcall/mend.go` repeats the call at each link, even one that the relays delivered. `takeFromAnswerer` revives a deleted roll call for any call for help, since its trace cannot tell an old one.

**Script.** `cases/bug-client-camp-brings-a-deleted-roll-call-back`.

**Fix.** A phone repeats only a call for help that was delivered while it had no relay, and does so once. A deleted call's trace keeps the ids of the calls for help that stood, and no repeat of those brings it back.

**Test.** `TestARepeatOfACallForHelpBringsNoDeletedCallBack`.
