# Upload once

## The problem

A letter has to reach three owners. Through one entry relay, a bad entry costs a timeout. Sent
straight to each owner, it needs no timeout, and crosses the device's link three times.

## The rival

3accbce sends each first upload to the three owners. It dials those of another cell when it first
needs them, keeps the links, and allows for the handshake before it calls a letter late. Second
offers still use an entry relay. 17a391f removes it.

One run each. The loopback runs had a machine to themselves; the field runs (`field-links`, three
cells) shared one with other work.

| | **Once** | Straight to each |
| --- | ---: | ---: |
| Loopback, no fault: p99 | 6.2 ms | 5.0 ms |
| Loopback, a relay paused: p99, longest | 10 to 32 ms, 82 to 91 ms (four runs) | 24 ms, 52 ms |
| Loopback: relay CPU a message | 887 µs | 862 µs |
| Loopback: link bytes a message | 1,424 | 2,583 |
| Field: bytes up, a message | 1,041 | 3,273 |
| Field, no fault: p99 at 60 ms round trips | 164 ms | 515 ms |
| at 200 ms | 429 ms | 916 ms |
| at 700 ms | 1.7 s | 4.1 s |
| at 2 s | 4.5 s | 9.3 s |
| Field, a relay paused: p99 at 60 ms | 290 ms | 605 ms |
| at 2 s | 6.7 s | 10.4 s |

The paused field rows are the calm p99 plus what the fault added.

## The choice

Once. On field links the rival with no fault is slower than our design with one: three copies queue
on the uplink, and a new cell costs three handshakes. With 20 cells a dispatcher would hold 60 links,
each needing keep-alives, which the rival did not even send.

We expected the rival to shrug off a paused relay. It halved the longest wait and left the p99 alone,
since the recipient's side still waits one patience.
