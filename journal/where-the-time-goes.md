# Where the time goes

## The question for many machines

Where do 40,000 devices wait at peak and through a burn, and how far is that from what their links allow? One machine cannot
say. The full fleet takes all of its 32 cores, so every wait there is partly a wait for the lab's own devices, and sixty
relays share one disk. The smallest network that separates them has about 180 cores.
