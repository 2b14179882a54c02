# A restored sender's repeats used up a later letter's wait

**How it showed.** Owners list eight earlier letters at a time. If a phone needed over 55 s to go through lists of letters that it knew, it took the new letter ahead of saved mail behind them, which came marked late.

**Cause.** Only a letter that was held and then answered counted as progress, and a known letter is never held.

**Fix.** A full list with nothing new is progress, once two owners have given one. Counting each repeat that is pushed would be simpler, but one liar could then hold a letter for ever with old mail.

Repeats also made acks pile up in memory without end while the disk refused to sync. Past 16,384 the oldest half now go. The relays' notices ask for them again.

**Tests.** `repeats_test.go` in `internal/endpoint/inbox`.
