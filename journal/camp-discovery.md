# How a camp's members find each other

## The problem

Discovery was built for a few neighbours. Every device asked every 15 s, and every other answered by unicast: 200 × 199 / 15 = 2,650
packets a second, by arithmetic. Each also dialled the 128 that it kept, by turns, to compare rosters: 800 handshakes a second in an idle camp.
Its instance name and its port lasted for a whole run, so anyone could follow it. A camp needs under 100 packets a second, and a member found within seconds.

## Options

| Option | Result |
| --- | --- |
| The core asks for a name when mail waits | Not built. Mail for people in town waits all day, so the questions would need a back-off, which is slow just when a member wakes. They would also show when a device has mail. |
| One device asks each round, and all answer by multicast | Not built. Whoever misses the question asks again. At 20% loss one of 200 does so about every 4 s, by estimate, and everyone answers each time. |
| **Each announces itself, and only a newcomer asks.** Answers are spread over a time that grows with the crowd, as in RTCP. | Chosen. The core needs no way to ask. |

Two tags do the rest. One is of the roster, so devices that agree make no link. The other binds the advert to its address, so
members have room of their own that neither junk nor a copied advert can take. Adverts without an address would have spared phone apps
one argument, but an outsider could then fill that room with copies.

## Figures

200 finders in virtual time (`internal/app/nearby/finder_test.go`, with each packet lost for each listener by chance), one run each:

| Loss | Idle, packets a second | Most in a second, when all start in one moment | Of 200, known to a newcomer after 5, 10 and 20 s |
| --- | --- | --- | --- |
| none | 16 | 72 (66 to 86 in 60 more runs) | 200, 200, 200 |
| 10% | 16 | 73 | 167, 193, 199 |
| 30% | 16 | 91 | 93, 150, 182 |

`TestCampOf200`, with 200 processes on 12 shared cores, folders in memory, and a bridge with no loss or delay. States are polled every 100 ms, which is most of the median.

| What | Range |
| --- | --- |
| 2,000 texts beside 20 photos of 2 MB, until `delivered` (4 runs) | median 105 to 109 ms, p99 137 to 185 ms |
| Most packets of discovery in one second (4 runs) | 77 to 84 |
| A member reboots at a new address, until it has its mail (2 runs) | 0.9 to 1.7 s |
| One member imports a roster, until all have it (3 runs) | 2.4 to 2.9 s |

No real Wi-Fi, and no phone's own service discovery, has been tried.

## What failed

- The gap between announcements was the larger of 1 s and the crowd divided by 50. When 200 real devices joined together, the first second had 113 packets,
  since nobody slowed down before it had heard 50. The gap is now 1.5 s plus the crowd divided by 75.
- A newcomer first asked along with its own announcement, which the crowd delays. It then knew all only after two gaps, or 8 s. It now asks within half a second.
- The first test sent with `lookup=false`. With the default, the p99 was 5.1 s: for about 12 s after the uplink dies a device still counts on its relays,
  and asked them about each new name. A name that a member advertises is no longer looked up.
- After a reboot a send waited 8 to 13 s for relays to say the time. It no longer does once members are heard and no relay is. Two clocks still decide whether it leaves.

## The lab's workload

The promises alone cannot judge a camp: mail that sits until the uplink returns keeps them all. So the checker also demands arrival once a message has
had 20 s for each leg of a way. With the adverts taken out of the `camp` workload, that rule fails 1,389 messages, and no other rule fails any.

It found one real fault, on two of four seeds. The outbox sealed nothing behind a long text until that was saved, so each long text cost all later mail
to that name a whole trip. Carried mail is now sealed past it, and six seeds pass, those two among them.
