# Finding a colleague

## The problem

"Ali Hassan" found nobody though six were enrolled, and the names that `sync` draws say nothing at all. But a seized phone or relay must not yield the staff.

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who has the list | Devices of one ordinary name, which answer by hidden mail. Relays do not change, and bridges and burns need nothing new. | Every phone: 7.5 MB at 40,000, and one seizure yields it. The relays: likewise. A duty address: its devices could raise alarms. |
| The limit | Five entries, and 50 searches a day for each person at each device, counted in the transaction that takes the search. The same words give the same five. | Counting by device: four devices would get four times as much. Pages of results: they are a listing. |
| Trust | The desk signs each entry and the whole file. The asker checks entries and cards. | Checking each entry at loading: 80,000 signatures, where one finds the same damage. |
| A directory that is off | A search goes only to a device that has taken the last, so one waits at most. | A queue: old searches would use up her day when it came back. |
| The search | A scan of folded text. | An index: the scan takes 3 ms. |

Two devices let a thief learn 500 names a day, so 40,000 take 80 days at least. But one search for a job and a station finds the person whom he wants.

## Times

The real programs, one cell on loopback, a synthetic export with uneven names. One run each, on a machine with a load of about 100.

| Step | 10 people | 40,000 |
| --- | ---: | ---: |
| `driftwood-ops directory`, with seven devices to tell | 1.5 s | 4.0 s |
| `sync` that changes nothing, with the list | 1.3 s | 7.7 s |
| `driftwood directory`, which loads it | 0.04 s | 0.95 s |
| `driftwood find`, four sets of words | 0.05 to 0.07 s | 0.04 to 0.07 s |

`BenchmarkFortyThousand` gives 3 ms for a search, 20 ms for eight words that match everyone, and 130 ms to read the list at the first search after a start.
Telling 40,000 devices of the directory was not timed.

In the simulation, at 2 kbit/s with a round trip of 2 s, a first search with three entries took 37 s. It asked the second device after a fixed 5 s, and looked up
the directory's slots beforehand. With a wait that follows the link's retry timeout, and no look-up until there is silence, it takes 31 s, and a later one 22 s.
The bytes of the search and its answer need under 5 s. The rest is cards: the directory's, and those of the people found.

## A wrong guess

`Refresh` never ends well for a name that has no card, so one invited person among the five failed the whole search. Such a name takes a look-up.
