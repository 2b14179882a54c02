# A change in doubt hid whom it would add

**Who found it.** `TestRandomForgeriesAddNobodyToATeam`, in seed 52001386.

**Promise.** A device shows what a change in doubt would do (`docs/teams.md`).

**How it showed.** A thief's appointment came ahead of a true change that it followed. It was shown as doing nothing, and the user confirmed it. When its parent came, the thief's choice was a manager on that phone.

**Cause.** `doubt` in `endpoint/teams/doubts.go` showed only the difference between two lists, and a change without its parents may give nothing yet.

**Fix.** It also shows whom such a change would add or appoint once its parents came.

**Test.** `TestADoubtShowsWhomItWouldAddOnceItsParentHasCome`.
