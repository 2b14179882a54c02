# A roll call that dispatchers share

## The problem

A table lived on the one device that started it. A colleague could not read it, the night shift could not take it over, and word that came by radio had no place in it.

## Options

| Option | Verdict |
| --- | --- |
| Everyone answers every seat | Not built. Eight times the bytes on the thinnest links, and eight tables that mend themselves apart. |
| The other seats keep the caller's own rows, and judge them | Not built. Nearly every rule of a row depends on the caller's outbox and cards. |
| The caller sends rows as it shows them | Chosen. A copy has no rule but one: a row is safe only in an unbroken series of batches. |
| Reports go to the caller, which writes them into its rows | Not built. The radio is used most when that device is down too. |
| Reports go to every seat, and are laid over the table at each read | Chosen. So are the desk's own calls for help, which thus show while the caller is dead. |

A seat has one batch on its way at a time, so one that is off costs one letter. A row that changes meanwhile goes once, and calls for help go first.
A new era of the caller begins a new series, since 40,000 rows would otherwise stay `safe` until their turn came.

## What the tests found

- **A sound report was lost with a seat that had only passed it on** (`Musters` 34). A report rests on both its author and its carrier, since a thief could make up a colleague's. A copy from the author now replaces a carried one, and a seat that drops any asks again. The first guess was that the new seat had never been sent it.
- **A new seat judged a report against the time at which it had got her call** (`Musters` 66), and so disagreed with the others. All now go by the time of her last word.
- **A closed call uncovered an old `safe`** in a copy whose caller had died before her `help` came. That row is now `seen`.
- **A restored phone's new call could leave a `safe` standing** at a caller outside her desk (read, after `Musters` 7009). The phone took its old `help` for the latest answer. It now answers again while it is unsure.
  That seed's own failure was the checker's, which believed the restored phone over her true last answer.

## Size

`BenchmarkLargestTable` puts four answers of each of 50,000 people straight into a real device's table, on a busy machine. It leaves out letters and cards, which cost far more.

| | Rows read again to fold them | Folded from the listing |
| --- | --: | --: |
| 200,000 answers, with a commit and a page after each thousand | 44 s | 28 s |
| A page of 100 | 33 ms | 5 ms |
| The whole table | 4.2 s | 3.3 s |
| A restart, and the first page | 4.5 s | 2.0 s |

The machine's load was about 230 for the first column and 90 for the second, so only the page's gain is sure. The table takes 34 MB. The start takes 1.5 s, in one turn of the loop.

`BenchmarkRollCall -asked 3000 -each 2 -seats 2` has real devices that the caller has never met, and a burn. Before a seat stopped sending hints to those who answer, it wrote 10,705 letters,
and was exact after 27 s. It now writes 6,256, and was exact after 19 s, under a lighter load. Ten of those seconds are the answering. The second seat had the table 0.1 s later.

**Not shown: 40,000 people with two devices each, exact within 90 s.** On 32 idle cores, connecting 80,000 devices took 165 s or more of the 175 that each of three runs was given.
The furthest had queued 26,000 questions after 11 s. The target is probably missed: one device each took 48 s, and a second one adds a hint, two look-ups, a question and an ack on the caller's one loop.

**Missed: an alert to 40,000 people with two devices each, saved in 90 s.** `BenchmarkDispatchersAlert -asked 4000`, at 256 kbit/s, one run each on a busy machine:

| Devices each | Saved after | Bytes up for each person | 40,000, by proportion |
| --- | --: | --: | --: |
| 1 | 10.7 s | 67 | 87 s, as measured |
| 2 (`-each 2`) | 64 s | 476 | about 11 min |

The link is full in both, so the bytes stand in the way. Even at 67 bytes a device, 80,000 would take three minutes. The second device costs six times that.
From reading, and not traced: each copy has a note with its own message's id, so no two have the same content, and none can share a letter to many.
