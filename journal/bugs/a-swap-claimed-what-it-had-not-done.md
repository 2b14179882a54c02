# A swap claimed what it had not done

Rows K15, WAY12, R6, D16 and D11. Found by the project's own notes, an independent test of camps and bridges, other projects' bug reports and a review
of the code, in 3.0.0.

**How it showed.** A swap said `online` on a dead uplink, and packed nothing. Under a block it never tried its bridges. With no stick mounted it
sounded as usual. By reading, a refused confirmation counted as done, and a busy relay could reply without having played all of a pouch's acks.

**Cause.** Each took a sign for a fact: an open link, failed direct dials, a missing file, any HTTP answer, a deadline.

**Fix.** A swap is online only once a relay has spoken during it, and packs unsaved mail even then. It waits for bridges, says that a file is new and
how many messages stay behind, and fails if a pouch gets no two replies. The confirmation's status is read. A visit's deadline starts after its last
frame.

**Cost.** A swap takes up to 15 s more on a dead link, and up to a minute more in a camp if the device has bridges.

**Test.** `TestASwapPacksMailThoughADeadLinkLooksOpen`, `TestASwapUnderABlockWaitsForItsBridges`, `TestASwapCountsWhatItCouldNotPostOrPack`,
`TestASwapSaysThatItFoundNoFile`, `TestARefusedConfirmationOfASwapIsAnError`, `TestARelayThatStallsStillTakesAllOfAPouchsAcks`.
