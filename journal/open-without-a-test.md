# Open faults that have no expected-to-fail test

| What goes wrong | Where |
| --- | --- |
| Mail can lack its mark if it is from a folder with a wrong clock that was put back by hand, or from one of two running copies that reboots offline. | [Order](order.md) |

## Runs that failed, and are not traced

| Run | What happened |
| --- | --- |
| `Moving` 75000402 at 99860af5 | A new phone got a message that the phone before it had acknowledged. |
| `load-and-check-3`, seed 58202, `FAULTS=ordinary,phones,copies` | A copied recipient never fetched a saved file. |
| `load-and-check-3`, seed 4101 | CALL-4 and CALL-10. The checker may lack the rule that only her present phone ends a call for help. |
| `TestJourneys` 7400104 | A text was once shown as late. |

## Leads that nobody has followed

- In one upgrade of a team from 3.0.0, whose founder had been replaced, the lists never agreed.
- Marks of cancels leave 16 at a time, and may stall.
- A 3.0.0 sender's repeat shows twice with no mark, and so does a repeated `rollcall start` at a restored recipient.
- Plain starts at 2 kbit/s earn `may_repeat`. Each post takes 20 s while the cell of a newcomer's signer is down.
- A text that was given up counts as waiting again once its recipient is restored.
- On a cramped link, uploads stand still for about 7 s in every 15.
- A restored phone of 3.0.0 shows no gap for refused mail.
