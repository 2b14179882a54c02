# Six harsh seeds that fail

This is open. At 8343c290, 30,000 seeds each of `TestRandom` and `TestHarsh` were run, and six of the second failed. None has a directed test yet. Seeds shift with any change,
so replay them at that commit, with `-run 'TestHarsh$' -seed N -seeds 1 -story -v`.

| Seed | What fails | What its story shows |
| --- | --- | --- |
| 9320000 | A backlog has not arrived two minutes after the faults have healed. | [Fixed](a-liar-held-up-each-late-letter.md). |
| 9300655, 9329755 | A message is `delivered` with one file `lost`, though the check finds no phone that answered for all of it. | The recipient is replaced while it fetches or declines the files. |
| 9329494 | A timed message loses an hour of its life. | The phone was restored with a failing disk. Its clock then jumped, and it was killed. |
| 9318223 | A cell is not safe to burn after two minutes, though every seated relay is settled. | [Fixed](a-lost-file-of-a-refused-letter-held-up-its-cell.md). |
| 9324621 | A device goes on sending `Ask`. | Not read. |
