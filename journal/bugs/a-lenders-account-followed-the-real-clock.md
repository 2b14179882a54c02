# A lender's account followed the real clock

Release 4.0.0 has this fault.

**How it shows.** `TestACampKeepsItsCodeItsMailAndItsAccount` passed on the day when its samples were written, and failed on every later one.
The test sets the device's clock to that day, but `lend.Start` gave the account `time.Now`, so the account saw a new day and began again.
Users were not affected, since their device's clock is the real one.

**Fix.** The account takes the device's clock. The samples are unchanged.
