# One lost file lost a phone's waiting mail

Rows L2 and T1. An audit of the stated limits found it, and an independent test showed it on the real programs.

**How it showed.** A phone lost `mail.db` and nothing else. It refused three saved, protected texts, whose sender had been restored without them. Release 2.1.0 got all three.

**Cause.** The keys for single messages cannot be made again, and they were in one file. Most skipped keys were even in one page.

**Fix.** `secrets.db` has the seed, the trees, the skipped keys and the calendar too (`platform/kv/sparekv`). `mail.db` keeps every skipped key twice, so the mark for overtaken keys is gone.

- The second file follows within 2 s, and before any `delete` returns. A row that changes with each commit shows at the next start whether a crash has left it behind.
- A file that cannot follow is removed, and made again later. It never holds up mail, and never keeps an erased key.
- A store takes from it only the keys that it cannot derive. A restored store has erased less, and a key that it held in two ways would be erased in only one.

The simulation's emptied store now keeps its keys, and may refuse only a letter that it has received before. Only a folder that has lost both files is still excused.

**Cost.** A message's keys take about 5 kB for 32 days, where they took 1.5 kB. A start opens one more file. No letter waits for the second file.
On a disk that is too full to write that file, the keys are in `mail.db` alone.

**Tests.** `TestAPhoneThatLosesItsStoreStillOpensItsSavedMail`, `TestAStoreRecoversTheKeysThatItLostAndNoneThatItErased`, `TestARestoredStoreStillErasesEachKeyForGood` and those of `sparekv`.
The thief of `TestASeizedPhoneOpensNoRecordedLetter` now reads both files.

| Also considered | Why not |
| --- | --- |
| Sync the second file in every commit | A copy that is behind has erased less, so it opens all the same mail. Each ack would wait for a second sync to no purpose. |
| Keep skipped keys once in each file | A page that went bad while the device ran would have its letters refused until the next start. |
