# A relay of 1.0.0 does not miss its store at the upgrade

**Who found it.** An independent test of the relay's folder.

**How it shows.** `data/store` is away, and `data/trust` is not, when a relay first starts after 1.0.0. It makes a new store there and calls itself settled. If the old store then takes that one's place at all three relays,
they report a lost store, since the new one is now missing, and deliver nothing until `republish --last-desk`. The old store's mail is kept and then arrives. What was saved on the new store goes with it.

**Cause.** 1.0.0 kept no note or stamp. The only other sign of an earlier run that counts is a `data/` without its roster.

**Not made.** Counting a roster without a store as well. A new relay writes its roster before its store, so one that is killed between the two would report a loss that never was. Those steps would have to change places first.

**Since fixed:** see [the new rule](relay-guessed-its-store.md).
