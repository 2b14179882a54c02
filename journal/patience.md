# What made the tail

A failing relay should cost a device one patience: about a round trip and 14 ms. We sorted each
history by wait, and for the slowest messages asked whether "saved" was late too. If so the sender's
side had waited, and if not the recipient's. A trace of the devices' frames settled the rest.

## Quiet devices stayed patient

After a pause, the slowest messages were saved in 6 ms and received after up to 276. On links with
60 ms round trips a pause added 250 to 280 ms to the p99, over the three round trips allowed.

A device that only receives has four or five answers to learn from, all during the rush of
connecting. One slow one raised the spread, which then fell by a quarter every 26 s.

| Change | Result |
| --- | --- |
| An answer four times quicker than usual replaces the estimate | Loopback: the longest wait fell from 276 to 91 ms. Field links: no change. |
| With no upload since the last keep-alive, the last two words replace it | 60 ms links: 110 to 130 ms added |

The price is that a quiet device whose link gets much slower takes two keep-alives to believe it, and
may get some letters twice meanwhile. The lab's links have no jitter, so real ones will see more
second offers than we measured.

## A burn was worse than a kill

A kill had a p99 of 6 ms, and a burn 294 to 437. The two survivors told 2,000 devices in one turn.
Each verified the roster, answered on two links and shook hands with the replacement, all at once.

Now a relay tells its links in batches over half a second, and at once any link that speaks, whose
receipts would otherwise name a roster that it lacks. A device with two home relays dials the third
within 3 s. The p99 fell to 48 ms, and the last device got the roster after 523 ms, not 432. With
the later changes to socket writes and to how devices pass rosters on, it is 8 to 14 ms.

## A photo used half its link

At 30 kbit/s and 2 s, a photo of 160 kB took 89 s, and texts beside it up to 12 s. We guessed that
letters went twice after the break. The trace showed that none did.

Two parts written in one turn shared a TLS record, which cannot be read until it is whole. So they
were confirmed together, and the sender stopped and waited. Also, a text could pass a full window only
if its conversation had nothing in flight.

Now a long letter has a record of its own, four texts of a conversation may pass, and the window
grows into 300 ms of queue at most. No text outside the break then took over 3.3 s, a lookup
included. The upload still takes 81 s, where the link, the lookup and the break account for 60.

## Two faults were not what they said

`slow` and `withhold` first measured 6 to 9 ms, the same as a kill. They were kills: the lab
restarted a relay to make it hostile, so every device had left it before it lied. With `keep_links`
it turns while they still trust it, and the p99 is 8 to 25 ms.

## Pings

An idle device used 2.2 MB a day, seven tenths of it TCP/IP headers. Each keep-alive asked on one
link and pinged both others. It now pings one, so a link is silent for 52 s at most,
and the day takes 1.6 MB.
