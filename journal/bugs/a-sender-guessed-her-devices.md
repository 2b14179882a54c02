# A sender guessed which devices she has

**Found by** independent tests of the clients, of a record under load, of a dispatcher's peak, and of the known limits (K1).

**How it showed.** `send` said `saved` for a text that reached none of her devices. It ended with 0 while a known device's copy was queued. An alert reached her connected laptop after 28 minutes.
A post passed over someone with only a laptop, as did mail by stick, a timer and a team's list.

**Cause.** A sender learnt of a further device only by hints and polls, and no word waited for those. One device's `delivered` also outranked another's `queued`.

**Fix.** Mail is unchecked until two relays of one cell have said which devices she has, and a wait ends only when each has its copy saved. [The decision](../which-devices.md) has the cost, and what is left.

**Tests.** `people_checked_test.go`, and `Households`, which destroys senders at `saved`. Scripts: `v5-known-saved-text-reaches-none-of-her-devices`, `v5-record-send-succeeds-before-her-phones-copy-is-saved`,
`v5-peak-an-alert-misses-the-laptop-of-a-phone-that-is-off`, `v5-client-post-passes-over-someone-with-only-a-laptop`, `v5-client-her-laptop-posts-to-someone-removed`, `v5-client-mail-by-stick-never-finds-her-laptop`,
`v5-client-timer-says-done-before-her-laptop-can-hear`, `v5-record-her-laptop-never-hears-of-a-timer` and `v5-record-her-laptop-stays-removed-from-her-team`.
