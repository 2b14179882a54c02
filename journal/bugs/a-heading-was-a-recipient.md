# A list's heading was taken for a recipient

**Cause.** `--to-file` had a reader of its own, which knew no headings. A column that is saved from a spreadsheet starts with one, and `name` is a valid
name for a device. `send` then failed for that name. A roll call said nothing, and counted one more person, who was never reached.

**Fix.** `staff.ReadNames` reads these lists, with the headings that staff lists have. It takes a staff list of several columns too.

Giving every file with a heading to the staff list's reader would have been shorter. But that reader skips the rows above a heading as titles, and in a single
column those may be people. So a heading below the first name is refused, and a single column with a title above it is too.

A device that is really called `device` or `name` needs another heading above it.

**Tests.** `TestAHeadingIsNoName`, `TestAListOfNamesThatIsInDoubtIsRefused`.
