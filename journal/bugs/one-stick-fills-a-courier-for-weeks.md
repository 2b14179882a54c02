# One stick fills a courier for weeks

Open.

**Who found it.** An independent test of large and odd input.

**How it shows.** A courier swaps once with a file of 1.3 MB that has 8,192 made-up pouches. From then on it refuses its members' pouches, and a swap with a new file fails with "disk has no room". A restart does not help. By reading, that lasts for 60 days.

**Cause.** A stick's pouches and the members' share the 8,192 places of `pouches/bags.go`, and none makes way. Those with replies are kept for the longest trip, even if they name no relay of the roster.

**Script.** `cases/bug-input-one-stick-fills-a-courier-for-weeks`.
