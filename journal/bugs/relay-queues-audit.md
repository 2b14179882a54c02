# Answers piled up behind a failing disk, and the rest of a relay's queues

Part of R1 and K34.

**Who found it.** A reading of every queue, map and ration in the relay's core and in `platform/live`, for a bound, a payer and a way to drain.

**How it showed.** Only in the simulation: while commits fail, each status request or repeated offer left an answer waiting for the sync, without limit.

**Fix.** Strangers may have 4,096 answers waiting and all others 131,072. Past that a link is closed, or a receipt dropped.

**Test.** `TestAnswersDoNotPileUpBehindADiskThatFails`.

| What | Bound | Charged to | Drains |
| --- | --- | --- | --- |
| Background jobs | One for the chores, the roll, the keeper's check and save, and each courier and copy; four reads | Their lanes | In order |
| Readers of blobs | 512 for a device, 16,384 for a relay | The link | In turns; the oldest go |
| Stages and claims | By sender, pair and mailbox; booked room | The sender | Acks, expiry, weeding |
| Chores | By link and by pool | The link, for the whole frame | In turns; the largest is closed |
| Requests at the gate | 6 MiB and 32 MiB | The device, for the whole frame | In turns; refused |
| Unsent bytes, unfinished frames | By link and by class | The link | The largest is closed |
| Handshakes, strangers, tunnels, tickets | Counts | The address or key | The oldest go |
| The roll | 1,024 askers for an entry relay, and 12 s | The entry relay | By time |
| Gathered answers, early acks, awaited names, adoptions, pair keys | Fixed counts | Nobody, or the session | The oldest go, or new ones are refused |
| Datagrams | 8,000 a second | Nobody, since their source can be forged | The kernel drops them, and devices dial |

**Not tried.** Floods of datagrams or at a neighbour's listener, and thousands of devices at a full relay. The names of kept claims' acks stay in memory until a restart.
