# One stick fills a courier for weeks

**Who found it.** An independent test of large and odd input.

**How it shows.** A courier swaps once with a file of 1.3 MB that has 8,192 made-up pouches. From then on it refuses its members' pouches, and a swap with a new file fails with "disk has no room". A restart does not help. By reading, that lasts for 60 days.

**Cause.** A stick's pouches and the members' share the 8,192 places of `pouches/bags.go`, and none makes way. Those with replies are kept for the longest trip, even if they name no relay of the roster.

**Script.** `cases/bug-input-one-stick-fills-a-courier-for-weeks`.

**Fix.** When all places are taken, the first pouch that came from a stick makes way, and the swap says so. Refusing pouches for unlisted relays would not do, since a forger can name listed ones.

**Cost.** Past 8,192 real members, a pouch may lose a trip. A stick with a whole GiB of junk still takes the courier's room: real camps can reach that size, so nothing is dropped for bytes.

**Test.** `TestPouchesFromAStickTakeNoMembersPlace`.
