# A dot in a name dropped a whole mDNS packet (D4)

**Cause.** An instance's name is one label, and may have a dot, as "Dr. Ali" has. Package `dnsmessage` refuses any packet with such a label, so that neighbour was not seen, nor others in its packet.

**Fix.** Dots inside labels are swapped for a byte that UTF-8 never uses before a packet is parsed, and swapped back in what is sent. Skipping the record would still have hidden that neighbour.

**Test.** `dots_test.go` in `nearby`.
