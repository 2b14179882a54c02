# Who shares a line, and what one turn costs

**Problem.** At 40,000 devices, 56 saved texts had not reached a dispatcher two minutes after all traffic had ended. A relay's feed and a sender's window each had one line
for everything, and `pace.Turns` went through all of it at each ack, in search of a small letter. Six scripts showed it on one machine.

| Script | 5.0.0 | Now |
| --- | --: | --: |
| 12,000 senders write to a desk that is away: its first text to its last | over 120 s | 3.7 s |
| A long text behind 250 asks at 96 kbit/s | 37 to 40 s | 1.1 s |
| 12,000 texts of 1,100 bytes, until all are saved | 15 to 34 s | 6.1 s |
| An alert at 256 kbit/s with one of four cells down, until it is saved for the others | over 150 s | 30 s |
| A text behind four photos to a team of 1,000 | 52 to 122 s | 1.5 s |

Each new figure is one run on a busy machine.

## The line

An item stands in two lists: all that wait, and those that may have a small letter. A look that finds a large one strikes it from the second only.

| Also considered | Why not |
| --- | --- |
| Move such an item to a second line, as the first prototype did | Whatever may make its letter small must move it back, and it then loses its place. A sender that keeps writing would never be served. |
| Bound only the average work | The first look at 40,000 cold queues still read 38,514 rows in one turn. A turn now has 256 looks, and a feed starts in steps of 256 streams. |

## The sender's cells

| Option | What happened |
| --- | --- |
| A window, or a line, for each cell | Not built. A tree of letters to many spans all cells, so each bundle would repeat the body and lose its shared hashes. A thin link would carry one part for each cell. |
| One window, from which a late letter moves to its cell's account | The scripts passed. But each retry freed room for a new letter to the dead cell, which so kept half of the link (20 s were not enough for 10 s of mail, in virtual time). |
| The same, and a cell that has answered nothing for a window's worth gets no new letters (chosen) | The healthy cell has the whole link from the sixth second. |

The chosen rule first counted letters that were only being moved to another relay, and held their second uploads too. Four of 30 senders then stood still after a burn
(`TestABurnDuringAFloodReachesEveryoneAndLosesNothing`). So a letter that has left is never held, and a held cell is tried again after 16 timeouts in any case.

**Cost.** A sender can have a third window outstanding for one cell, and two for each further cell that is late.

## Other lines

| Line or chore | Who shares it | State |
| --- | --- | --- |
| A standby's watches | All senders to one mailbox | Met ones are dropped 256 at a time. Asks have none. |
| Notices of asks | The same | One line and one timer. Each stream used to wake for itself. |
| A sender's retries and polls | All recipients | The cells take turns. A silent cell gets four retries in each timeout. |
| Sealing ahead | All posts | Each post has its own bound, so a new list does not wait for a long one. |
| The end of a feed | | It still visits every stream, but reads no row. |
| Look-ups of cards | All new names | A call shared a line with a roll call, and a lone text with any list. Each now has its own (`TestTheCardsForACallAndForALoneTextAreLookedUpBeforeAList`). |
| Claims that are due | All posts | Still one line. A line of their own for lone messages changed no wait in `TestALongTextDoesNotWaitForTheClaimsOfAPost`, since such a claim goes with its letter. |
| A mailbox's list of queues | All senders | The first now leaves without a move. One in the middle still moves up to 160 kB. |
| Blobs that wait to go up | One device's files | Each frame still looks at all of them. Their number is that of files, and not of recipients. |
