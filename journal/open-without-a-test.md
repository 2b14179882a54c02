# Open faults that have no expected-to-fail test

| What goes wrong | Where |
| --- | --- |

## Runs that failed, and are not traced

| Run | What happened |
| --- | --- |
| `load-and-check-3`, seed 58202, `FAULTS=ordinary,phones,copies` | A copied recipient never fetched a saved file. |
| `load-and-check-3`, seed 4101 | CALL-4 and CALL-10. The checker may lack the rule that only her present phone ends a call for help. |

## Leads that nobody has followed

- In one upgrade of a team from 3.0.0, whose founder had been replaced, the lists never agreed.
- A repeated `rollcall start` shows twice with no mark at a restored recipient.
- Each post takes 20 s while the cell of a newcomer's signer is down.
- On a cramped link, uploads stand still for about 7 s in every 15.
