# A million devices on many machines

## The questions

[The model](collapse-model.md) has 18 relays and no delays, its relays spend a third of their time on waking, and its devices' processes leave out
over half of the visits' dials. So one machine cannot answer these:

1. With 150 real relays on machines of their own, does a start of 250,000 devices within 20 s stay calm, and so do a burst, a burn, and a site's loss and return?
   That is the model at half size, on about 290 cores.
2. Do 2,000 of the lab's devices fit on a core through all that? A run whose devices' machines are saturated says nothing of the relays.
3. If so, does the million itself pass, and how much memory does a relay then take?
