# Six harsh seeds that failed

At 8343c290, 30,000 seeds each of `TestRandom` and `TestHarsh` were run, and six of the second failed. All are settled. Seeds shift with any change,
so replay them at that commit, with `-run 'TestHarsh$' -seed N -seeds 1 -story -v`.

| Seed | What failed | How it ended |
| --- | --- | --- |
| 9320000 | A backlog has not arrived two minutes after the faults have healed. | [Fixed](a-liar-held-up-each-late-letter.md). |
| 9300655, 9329755 | A message is `delivered` with one file `lost`, though the check finds no phone that answered for all of it. | [Fixed](two-phones-had-a-message-only-between-them.md). |
| 9329494 | A timed message loses an hour of its life. | [The check was wrong](a-life-lost-an-hour-on-a-failing-disk.md). |
| 9318223 | A cell is not safe to burn after two minutes, though every seated relay is settled. | [Fixed](a-lost-file-of-a-refused-letter-held-up-its-cell.md). |
| 9324621 | A device goes on sending `Ask`. | [It asked too often, which is fixed, but was right to ask](a-sender-kept-asking-for-a-dead-owner.md). The check now allows that. |
