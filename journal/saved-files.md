# Files as people save them

Four inputs were written again as spreadsheets, editors and other systems save them, one change at a time, and given to the code that reads them.
None was misread, and none caused a crash. Nothing needed a change.

| Input | Variants | Read as expected | Refused, with the cause |
| --- | ---: | ---: | ---: |
| A staff list | 59 | 42 | 17 |
| An inventory | 45 | 28 | 17 |
| A plan | 24 | 20 | 4 |
| A list of names for `send --to-file` | 11 | 10 | 1 |

The refused ones had a name that cannot be spelled in Latin letters, markup or control characters, a missing column or value, or no rows.
