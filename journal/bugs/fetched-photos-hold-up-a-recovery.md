# Photos that were fetched hold up a recovery

**Who found it.** An independent test of `recover`.

**How it shows.** A backup awaits twelve photos, which the phone fetches before it is lost. `recover` then takes 71 s to bring a saved text. With one relay down, a single such photo costs 16 s.

**Cause.** `takeAwaited` in `endpoint/recovery` waits out each file that is gone, one after another, and ahead of all letters.

**Script.** `cases/bug-mail-fetched-photos-hold-up-a-recovery`.

**Fix.** Letters no longer wait for those files, and eight are asked about at once.

**Test.** Only the script.
