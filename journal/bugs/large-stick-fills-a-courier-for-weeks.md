# A large stick fills a courier for weeks

Open.

**Who found it.** An independent test of large and odd input.

**How it shows.** A courier swaps once with a file that has 1 GiB of made-up pouches and replies. It then refuses its members' pouches, also after a restart. By reading, that lasts for 60 days.

**Cause.** In `pouches/bags.go`, a stick's pouches make way when places run out, but not when bytes do.

**Script.** `cases/bug-input-large-stick-fills-a-courier-for-weeks`.
