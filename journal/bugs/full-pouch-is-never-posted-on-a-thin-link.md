# A full pouch is never posted on a thin link

**Open.** Found by an independent test of the clients and connectors, in 3.0.0.

**How it shows.** A pouch has a text and two photos of 300 kB, and the laptop in town has 32 kbit/s. After ten minutes the swap says "Pouches posted:
1. With replies from two relays: 0", and exits with 0. Not even the text has arrived.

**Cause.** `isStalled` in `endpoint/pouches/post.go` counts only a reply as progress, and gives up after ten minutes. The three copies of 1 MiB share
the link, and need longer. A later swap starts them from the beginning.

**Script.** `cases/bug-ways-full-pouch-is-never-posted-on-a-thin-link`.
