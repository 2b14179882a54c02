# One owner pushes

## The problem

If one owner pushes and it fails, the recipient waits until a standby steps in. If all three push,
it never waits, and gets every body three times.

## The rival

feebe50 has all three push. The recipient acknowledges the first copy and drops the others in
silence, which is the cheapest way. c93c922 removes it.

One run each. The loopback runs had a machine to themselves; the field runs (`field-links`) shared
one with other work.

| | **One pushes** | All push |
| --- | ---: | ---: |
| Loopback, no fault: p99 | 6.2 ms | 4.8 ms |
| Loopback, a relay paused: p99, longest | 10 to 32 ms, 82 to 91 ms (four runs) | 13 ms, 32 ms |
| Loopback: relay CPU a message | 887 µs | 877 µs |
| Loopback: link bytes a message | 1,424 | 2,449 |
| Field: bytes down, a message | 1,222 | 2,991 |
| Field, no fault: p99 at 60 ms round trips | 164 ms | 306 ms |
| at 2 s | 4.5 s | 4.5 s |
| Field: what a pause adds to the p99 at 60 ms | 126 ms | 54 ms |
| at 200 ms | 340 ms | 250 ms |
| at 700 ms | 659 ms | 540 ms |
| at 2 s | 2.3 s | 1.8 s |

## The choice

One pushes. The rival is better under a fault, by about one round trip at most, once for each device.
For that it takes two and a half times the download on every day without a fault, on links that are
thin and often paid by the byte.

We keep the cheap part of the rival: a first standby that steps in with under 2 KiB sends the letters
themselves and not a notice.
