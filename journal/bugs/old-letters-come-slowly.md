# Old letters come slowly

It was a delay: every letter came, once and in order.

**How it showed.** `TestOldLettersArriveThroughALongPush` allowed 240 s for about 520 converted letters from one sender, at 30 kbit/s. It began to fail at 19f24995, passed again at
647345a8, and failed after that. None of those changes touches old mail. At 0947d683 it had needed over 200 s, so any change of timing could tip it. Its seed draws 523 letters. The next three draw 555 to 605,
and all failed too.

**Cause.** The reader's uplink is full. It sends about one `Ask` a second, with 64 ids and up to 64 more in `Done`, which is over half of the link. A round of three asks covers some twenty letters, and
about six get their turn. When only a listing is outdated, `nextQuestion` asks about all the ids again. Each letter also has three acks, and each of those goes to every owner that has sent a notice.

**Tried.** We first blamed the acks, and sent a letter's further acks to two owners at most. 438 letters then came in the 240 s, where 408 had. That is not enough, and it was taken out.

**Fix.** Counting the reader's frames showed two faults, with 707 letters at 30 kbit/s in virtual time.

| Change | Time | Bytes of `Ask` |
| --- | ---: | ---: |
| None | 445 s | not counted; 467 kB for 519 letters |
| A letter that lacks only its listing names one id, and not its three. That needs a sure reply, and no lost store. | 281 s | 328 kB |
| With that, `Done` drops the known ids whenever an old letter is taken. | 199 s | 167 kB |

The second was not foreseen. A listing has letters that are still on their way, and by the next review those are known. They stayed in `Done` for good, filled it after 130 letters,
and pushed out the held ones, so that each later listing was full of letters that the reader had.

The five other seeds that were slow now take 199 s at most. What is left is acks: three for each letter, 310 kB, or 83 s of the uplink.

**Test.** `TestOldLettersArriveThroughALongPush` has its 240 s again, on its own seed and on the one with the most letters.
