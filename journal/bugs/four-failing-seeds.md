# Four seeds of the simulation stalled

Covers K26. Each was replayed at its own commit.

**Who found it.** Long runs of the simulation before 2.0.0.

| Seed | Cause | Fix |
| --- | --- | --- |
| Random 150205169 | Room is lent only to an offer that comes while the recipient asks. This one showed the file as lost, and asked for 6 s after each refusal. Offers came every 8 s. | An owner looks at a refused offer again 3 s after it has reminded the recipient. |
| Harsh 150606202 | Only the phone's own cell had been shown its card. Gossip drew mostly cellmates and dead relays, and then did nothing. | It draws among the other cells' relays that are up. |
| Harsh 700210851, 149906419 | Two copies could not take a letter whose body was never saved. Owners passed it between them every 20 s, and each turn began the notices afresh. | Turns that bring nothing grow to 80 s. |

**Wrong guess.** The journal had called 149906419 a false alarm, and blamed 150606202 on a thief's roster.

**Cost.** While some mail is stuck, a copy that stops taking mail can keep it for 80 s. One that falls silent still loses its link in 30 s.

**Tests.** `internal/endpoint/rest_test.go`.
