# The roll call commands exited with 0 too easily

CLI14, U6, U11, U18. Found by independent tests of the clients, and of a fortnight's use.

**How it showed.** A cancelled answer passed for delivered (CLI14). `remind` took a mistyped name in silence (U6). `delete` erased three calls for help (U11). The runbook had field staff read the dispatcher's file, and an empty id gave nonsense (U18).

**Cause.** States were compared by number, only `start` looked for names without a device, and nothing looked at the counts or the id.

**Fix.** A wait fails for a message that was cancelled. All three of the caller's commands name who cannot be told. `delete` needs `--despite-help`. The id is checked first.

**Cost.** Scripts that delete such a table need the flag. Two tests of the commands expected 0 from `remind` with an unknown name, and one from such a `delete`. They now expect the refusal.

**Tests.** `TestAWaitForAnAnswerFailsIfThatIsCancelled`, `TestARollCallFromItsStartToItsEnd`, `TestAnEmptyRollCallIdIsRefusedInPlainWords`.
