# Open faults that have no expected-to-fail test

| What goes wrong | Where |
| --- | --- |

## Runs that failed, and are not traced

| Run | What happened |
| --- | --- |

## Leads that nobody has followed

- On a cramped link, uploads stand still for about 7 s in every 15.
