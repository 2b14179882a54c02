# Keys of deleted mail fill a small disk (K28)

Open.

**Who found it.** The project's own journal, and then a script of it.

**How it shows.** A phone with a few MiB free deletes each text as it comes. After some thousands of protected texts from several senders, it takes no more mail until their keys are pruned, after 32 days.

**Cause.** `crowdsDisk` in `endpoint/grants` bounds each sender's keys, and nothing bounds their sum. The second file of keys makes each take about three times the room that it did in 3.0.0.
No fix has been tried.

**Test.** `TestKnownAPhoneThatDeletesItsMailHasRoomForMore`, which passes with a larger disk.
