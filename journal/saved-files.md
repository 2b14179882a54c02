# Files as people save them

The files that people write or paste were written again as spreadsheets, editors and other systems save them, one change at a time.
Each went to the real programs of 3.0.0, beside a running cell, and the result was compared with the clean file's.

| File | Given to | Variants | Same result | Changed on purpose | Refused |
| --- | --- | ---: | ---: | ---: | ---: |
| Staff list | `invite`; `leavers` | 58 each | 54 | 0 | 4 |
| | `names` | 58 | 40 | 13 | 5 |
| | `bridges deal` | 58 | 53 | 1 | 4 |
| | `team set --from` | 58 | 47 | 6 | 5 |
| | `team set --all` | 58 | 47 | 7 | 4 |
| A name on each line | `send`; `rollcall start` | 11 each | 10 | 0 | 1 |
| One column with its heading | the same two | 37 each | 19 | 0 | 18 |
| Inventory | `servers` | 45 | 27 | 1 | 17 |
| Plan | `sign` | 23 | 19 | 0 | 4 |
| A relay's entry | `spare` | 24 | 20 | 0 | 4 |
| Roster; proposal; approval | `show` and `roster import`; `approve`; `succeed` | 12 each | 11 | 0 | 1 |
| Request; pass; key file | `enrol`; `join`; `drill` | 11 each | 10 | 0 | 1 |
| Passphrase | opening a key and a folder; making a key | 11 each | 10 | 0 | 1 |
| Invitation; bridge link; camp code; a gate's URL | `join`; `bridge add`; `camp join`; `bridges add` | 10 each | 9 | 0 | 1 |
| The lab's hosts | `prepare` | 11 | 10 | 0 | 1 |
| Workload | `prepare` | 31 | 11 | 0 | 20 |

Those are the counts after two fixes:

- [A list's heading was taken for a recipient](bugs/a-heading-was-a-recipient.md). That was the only silent misread. An earlier run had missed it, because its sample had no heading.
- The lab refused a list of hosts whose lines end in a carriage return alone, and blamed a role.

"Changed on purpose" means that the variant had another value, such as a display name in Cyrillic, and the result followed it.
Where only one variant was refused, it was the empty file. The others had a name that cannot be spelled in Latin letters, markup or control characters,
a missing column or value, or no rows. The workloads were not JSON lines, or had a value of the wrong type. Their messages give the line, but in the JSON library's words.

Not tried: `adopt --trust-file`, the audit's scenarios, and the `.env` files, which systemd reads. For workloads only the placement that `prepare` prints was compared, and not each step.
