# The loop is a mutex, and a link is one parked goroutine

**Problem.** Protocol code is single-threaded, and a relay has 2,000 mostly idle TLS links. On this hardware a TCP round
trip takes 20 to 28 µs on one core and 64 to 108 µs across two, so waking a thread costs more than handling a frame.

**Options.** The third was built first, and devices still use it. Relays on Linux have since moved to the second:
see [the poller](poller.md).

1. *A loop goroutine, with a reader and a writer for each link.* Two hand-overs for each frame, and two stacks a link.
2. *Our own poller.* The fewest stacks, but one implementation for each system, and none for proxies or tunnels.
3. *A mutex as the loop.* The reader runs the machine itself, and then writes what the turn queued, without blocking. A
   writer goroutine exists only while a socket is full, or to batch a link that was written in the last 200 µs.

**Figures**, from one cell of 2,000 devices with two cores a relay. Other work kept the machine's load near 100, so the
counts and sizes are firmer than the times.

- An idle link takes 9 KiB of heap, the relay's own state included, and 4 KiB of stack. The reader waits without a
  buffer, and is a new goroutine, so the stack that the handshake grew is not kept.
- With signature checks taken out to see the rest, a message took 106 µs over the three relays at 25,000 a second. At
  2,000 a second it took 540 to 860 µs: little is batched then, and wake-ups dominate.
- Letting acknowledgements wait up to 8 ms for another frame's write took the relays from 8.3 writes a message to 5.9.
  The two builds also differed in their signature checks. No letter waits for an acknowledgement.
- The profile accounted for only four fifths of the CPU time. The runtime's monitor thread, which an ordinary system
  call wakes, was taking 156 µs a message in 7.1 wake-ups. Socket calls that cannot block now bypass it: 94 µs in 3.7.
- Three idle relays took 124 to 131 KiB a device with the collector's default setting, and 103 to 127 KiB with a heap
  that follows the load, measured just after the devices connected. About 40 KiB of that is the program's own pages.

**Storms.** Handshakes are paced at 800 a second for each core, and source addresses take turns. A storm of 2,000 was
through in 1.3 to 1.4 s with none refused. The first guess was that only handshakes needed pacing, but an echo on an open
link then had a p99 of 9 to 65 ms in four runs. With accepting paced too, it was 6 to 9 ms in three, against 1 to 3 ms
before the storm.

**Limits are on memory, not on frames.** A stranger must be able to pass a roster, which is the largest frame, so a
smaller frame limit for strangers would break P3. Each class has a budget for unfinished frames and unsent bytes, and
its greediest link is closed when that is spent.

That budget missed two places, which we found by reading `crypto/tls` and our own reader, and then showed in tests.

- After the handshake TLS still gathers a "certificate" message of up to 256 KiB before it refuses it. A link now ends if
  17 KiB, more than any one record, bring no text.
- A reader decoded 32 KiB at once, and then handed a stranger's frames over eight at a time. Decoded, they can be 24 times
  their size. Charging each link for the worst case would have closed busy honest ones, so a stranger's bytes are now
  decoded 1 KiB at a time.

For 2,048 strangers the two came to 0.5 and 1.5 GiB, by arithmetic, where the budget is 16 MiB. TLS's own buffers and one
read, about 100 KiB a link at worst, are still outside it.

## Closing is not the end of sending

After `close` the kernel goes on sending what it holds. In a test, a relay that had stopped reading collected 4 MB of
letters after the device had closed the link, as it does at a burn. The simulation drops what has not left, and a count
of writes sees nothing wrong, so neither showed it. A link that has carried uploads now ends with a reset.

Other links close as before, and so do all when the host stops, so that a command's last acknowledgement still leaves.
What a relay has already taken into a tunnel still reaches the far end. A link through a proxy that speaks TLS was
missed at first, since its socket lay one layer further down.

## A mirror that says "unchanged"

To save bytes a host sends back the `ETag` or the date of a mirror's last answer. It kept those of any answer. So one page
from a hotel's portal, dated today, made a stock web server call yesterday's new roster unchanged, until the next was
published. Someone on the path could have done the same on purpose, with a date years ahead.

Keeping them only for the roster that the device holds would download a stale mirror's file at every poll. A time limit
would download the recovery addresses' every three hours. So they are kept only for a body that has a roster's shape, and
for twenty answers. A portal now costs nothing, and a forger of plain HTTP ten minutes of a sweep after leaving the path.
