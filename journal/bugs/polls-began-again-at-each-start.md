# Polls began again from the oldest mail at each start

Covers mail-short-wakes-never-offer-lost-mail-again and jam-files-at-100-percent-wait-behind-polls.

**Who found it.** An independent load check of the core, on the real programs.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A phone with mail waiting for 300 absent people woke six times for 25 s. A later text, whose cell had been lost, never arrived. | Only a poll offers saved mail again, and polls get 250 bytes a second. Every start queued them in the same order. | Each stream, and each message with claims, stores the last run that asked about it. A start begins with those that have waited longest, and among equals with the newest. Retries and denied look-ups count too. |
| By reading: claims got no poll while streams waited for theirs. | The two queues drew on one share, and the streams' always came first. | They take turns. |
| After a burn or a start, a message with two files stayed `queued` at 100% for 70 s. | Its first file needed fresh receipts, but waited among the polls, since it was saved. | A claim is polled only if no message's saving waits for it. |

**Cost.** One more write of a row in each run that asks about it.

**Looked at, and left.** A restored device's survey stores its place. Prefetching skips the cards that it has. Both still share the polls' 250 bytes a second with no turns of their own, so they may wait for a long queue of polls.

**Tests.** `internal/endpoint/turns_test.go`.
