# A call's addresses were fixed at the press

**Who found it.** An independent review of the design of 5.0.0, and a check of its known limits (K17).

**How it showed.** A first `sos` after `join` was refused. An open call never reached the desk that replaced a lost one, while her phone showed `delivered`. The second desk waited three minutes for a first that had no device. A new or restored dispatcher's device never heard of a call whose phone had died.

**Cause.** `Call` read the addresses once, refused if there were none, and only her device ever repeated a call.

**Fix.** A call is always stored, and each address is owed its latest version until that can be written. A later address rings at once, and gets her words by her touch, or once relays have shown that no first address has a working device. She is then told `no_dispatcher`, and the call goes back to `not_sent`. The second desk asks the same of the first. Seats hand an open call to a new seat, and repeat it to each other once she has missed two repeats. They also return it, without her words, to her restored or replaced phone. A text that is too long is cut, and a bad place goes as words.

**Cost.** While a call is open, her device looks up one seat of each address every five minutes, and a seat every 30 s. A call whose phone is dead costs one notice to each seat every ten minutes, or every two hours once it is taken. A stolen seat can now make a call ring in someone else's name, though it cannot overrule what her device has said in the last five minutes.

**Tests.** `duty_addresses_test.go`, and `Watches`, which no longer skips lost phones. Scripts: `v5-known-first-call-for-help-is-refused`, `v5-review-an-open-call-never-reaches-her-new-desk`, `v5-use-the-last-dispatcher-leaves-and-nobody-is-told`.
