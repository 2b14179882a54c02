# The new message layer on many machines

## The questions

One machine has shown all that it can. It has run 30,000 devices on nine relays, 300 relays with 1,000 devices, and [models](roll.md) in which
slowed relays stand for a million. It cannot give 60 relays two cores each and hold their devices too. So these are open:

1. Do 40,000 devices keep the four promises through the brief's three failures, with letters, the roll and forward secrecy? Release 2.0.0 missed P3 there on links of 2 kbit/s.
2. Do full cells of 10,000 bear a start within 20 s, a burst, a burn and the loss of a site? The same 60 relays can rehearse that with 200,000 devices.
3. Does that hold at 100 cells, where each relay also has 299 peers, and a million keys to compute for the roll? Small rehearsals have misled twice before.
