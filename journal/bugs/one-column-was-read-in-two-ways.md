# A list of one column was read in two ways (R8)

**Who found it.** An independent test that replayed other projects' bug reports.

**How it showed.** `--to-file` refused a list with full names, accents or a title, though `invite` had made the devices from it.

**Cause.** `ReadNames` threw the staff list's reading away whenever the header had one column.

**Fix.** It takes that reading, unless a title could be a device's name or a row has a comma or a semicolon.

**Cost.** Under a heading, two words on a line are now one person, as for `invite`. The test of that refusal now uses a list with no heading.

**Test.** `TestOneColumnGivesTheSamePeopleToEveryCommand`.
