# A large stick fills a courier for weeks

**Who found it.** An independent test of large and odd input.

**How it shows.** A courier swaps once with a file that has 1 GiB of made-up pouches and replies. It then refuses its members' pouches, also after a restart. By reading, that lasts for 60 days.

**Cause.** In `pouches/bags.go`, a stick's pouches make way when places run out, but not when bytes do.

**Script.** `cases/bug-input-large-stick-fills-a-courier-for-weeks`.

**Fix.** One function, `makeRoom`, finds places and bytes, for pouches and for replies. The oldest pouches from sticks make way. For a member they also do so when the disk is short, and her next try then fits.

**Cost.** A real pouch that makes way costs its member a trip.

**Test.** `TestPouchesFromAStickTakeNoMembersBytes`.
