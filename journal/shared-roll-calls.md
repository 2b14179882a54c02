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
