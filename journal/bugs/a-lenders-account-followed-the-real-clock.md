# A lender's account followed the real clock

Release 4.0.0 has this fault.

**How it shows.** `TestACampKeepsItsCodeItsMailAndItsAccount` passed on the day when its samples were written, and failed on every later one.
The test sets the device's clock to that day, but `lend.Start` gave the account `time.Now`, so the account saw a new day and began again.
Users were not affected, since their device's clock is the real one.

**Fix.** The account takes the device's clock. The samples are unchanged.

**The search for others.** The whole suite ran as if 1, 31 and 366 days had passed, built with `-overlay` and a copy of Go's `time.go` whose `Now` adds that much. No other test depends on the date.
Four failed only because something that the overlay cannot move kept the real time: a file's date, `nats-server`, and twice nginx, which checks a gate's certificate.
The first try passed the offset in a variable, which the tests' child programs do not inherit, and the lab's timer is the kernel's. Both had to be mended in the overlay.
