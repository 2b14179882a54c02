# The console showed the unknown as a fact

Covers console-2, console-3, console-4, console-5, console-6, console-7, console-8 and console-9.

**Who found it.** An independent test of the pages, in Chromium against real relays.

| # | How it showed | Fix |
| --- | --- | --- |
| 2 | The revoked, and those of a dead cell, looked like a typo. | Relays list the revoked too. A search says when a cell cannot answer. |
| 3 | People fell "behind" as their relays stopped, and a new cell had "no device". | Behind, unconfirmed and unknown are listed apart, and counts say "at least". One relay's word replaces nothing that two said. |
| 4 | A frozen device was "online". | It is shown with when it was last heard. |
| 5 | It stayed with a cell that was replaced. | It also goes by the mirrors and its folder. |
| 6 | An unpublished renewal hid the expiry. | It goes back to what relays hold. `status` warns of such a file. |
| 7 | Sightings were lost with the relays' processes. | They are stored at each new roster, and every ten minutes. |
| 8 | A slow search kept another person's row, and raised a false alarm. | The search is fetched apart from the page, and cleared at each key. |
| 9 | A retired enroller was blamed on the relays. | It is named. |

**Cost.** A relay reads a row at each keep-alive. An open console asks the mirrors every few seconds. After a crash, "last seen" can be ten minutes early.

**Tests.** `console/truth_test.go`, in a browser against real relays.
