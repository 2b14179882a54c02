# A second flag dropped the first

Release 4.0.0 has this fault.

**How it shows.** `rollcall start --team a --team b` asked only b, exited with 0, and showed "1 of 1 safe". Every flag that takes one value did the same, in all five programs.

**Cause.** The parser keeps the last value of a flag that is not a list.

**Fix.** `gather` in `platform/cli`, through which every command line passes, refuses a second, different value before anything runs. The same value twice is harmless, and passes. The local API already refused a repeated parameter.

**Not chosen.** Adding up `--team` would need a roll call or a post that belongs to several teams, and would mend one flag of about 150.

**Test.** `TestAFlagThatIsGivenTwiceAddsUpOrIsRefused`.
