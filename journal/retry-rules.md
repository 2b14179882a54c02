# One rule each for retries, the lead and backoff

## The problem

The device had six ways to hurry a retry, five to change its lead, and six backoffs. Eleven special
cases could be switched off together with no test failing. Three faults came from the gaps between them:
look-ups that waited behind a dead relay, mail for a revoked name that never rested, and mail between
two cells that were cut apart.

## What replaced what

| Was | Is |
| --- | --- |
| `hurry`, `wake`, `pathLost`, `pollEagerly`, `useRoom` and `checkLate`, each sending on its own stack | A stream is idle, sending, probing, blocked or awaiting its ack. Its phase gives one deadline, events only move that, and one `flush` sends. |
| Five callers of `turnTo`, shunning, a ration of turns back, and a count of needless repeats | A relay earns a penalty when another answers what it was asked first, and moves back when that is over twice the other's plus 0.75. |
| Six backoffs | `pace.Policy`: double up to a brisk wait, then a quarter of the time already waited, up to a ceiling that depends on what the last try met. |

The factor of two is what damps an overload. All relays then miss, and each move takes twice the misses
of the last: 10,000 misses move the lead fewer than 30 times.

The special cases that stay, and the test of each:

| Case | Test |
| --- | --- |
| A small letter's first retry, and a standby's first step, carry the letter and not its number | `TestAFirstRetryOfASmallLetterCarriesIt` |
| An answer from a silent cell ends every wait for it | `TestAnAnswerFromACellEndsEveryWaitForIt` |
| New mail does not inherit a long wait | `TestNewMailIsRetriedBrisklyBehindMailThatHasLongFailed` |
| A delivery sends a refused letter again at once | `TestATinyQuotaDrainsAtThePaceOfItsRecipient` |
| An answer that is far slower than the link counts as a miss | `TestASlowRelayDoesNotKeepTheLead` |
| A poll that brings news pays for two more | `TestPollsThatBringNewsAreNotHeldBack` |
| Of several silent paths only one is replaced at first | `TestALinkThatIsSlowToWakeCostsOneHandshake` |

A relay's `noticed` and `shelved` became one time of next attempt, with one alarm (`deliver/attempts.go`). `stalled` stays a flag, since
no time ends it: the device must ask again. It also decides whether earlier mail goes before a thief's header.

## A denied name

Two relays that deny a name now end its look-ups for two hours or more. Alone, that would make mail
for a replacement phone wait as long. A wait that grows from seconds would not, but 200 names cost 118 kB
a round. So the relay remembers the question, and pushes the name's next card. The device asks again only when a denier's
link ends, or the enrollers change, and then within its background share.

| 75 s on real sockets, as MB a day | Idle | One message for a revoked name | 200 |
| --- | ---: | ---: | ---: |
| 1.0.0, as reported | | 4 | over 500 |
| Now | 1.1 | 0.8 | 1 |

Look-ups also go through a window, and are asked again when their path ends. Twelve dispatchers 2 s
away, with 1,200 new recipients each and a relay restarting, had all 14,400 messages received in 30 s.

## Cells that are cut apart

After 10 s of silence from a cell through every path, a device with a good proof dials a detour: an owner,
then a third cell's relay, in turn. We kept detours out of the ranking, since the sweep closes guests
that it does not need, and one cell's trouble should not move all mail. That had a cost. A device whose
only relay in reach carried a detour never dialled it as a guest, and had no way in. A harsh seed
found it, and the sweep now takes such a relay over.

## Wrong guesses

- *A quarter of the time waited is quick enough for polls.* After ten minutes of faults the next poll was over two
  minutes away, and a sender did not learn of a delivery in time. The old eager polls had covered a
  quarter of an hour, so a policy now has a grace period.
- *A standby that is asked for a segment may push all of it.* If the lead was only slow, both pushed every part,
  and 600 kB took 766. A standby now pushes one part for each request, and wins the lead if that is first.
- *The first link to open ends every backoff.* For a refused device each link was the first, and it
  dialled every 120 ms for ever. Only a link that is welcomed counts now.

## Every case switched off in turn

We then listed 74 conditions in the transmitter, the budget, `pace` and the relay's feeds, and built one test program in which a variable of the environment
turns any one of them off. About 15 made a test fail, in their own packages or in the simulation's scripts. Even `TestNewMailDoesNotInheritALongWait` passed without its case.

| | |
| --- | --- |
| Deleted | A retry at once for receipts that named a newer roster, and for a path that closed between two receipts. Keeping an offer open across a receipt. Each saved one timeout, rarely. |
| Given a test that fails without it | The rest: `cases_test.go` in `endpoint`, `pace` and `deliver`, and `copies_test.go` in `budget`. |

We also deleted the rule that sends no copies while other streams wait, and were wrong. We had not run the long tests, and
`TestWhatATeamOfAThousandCostsALink` needs it, so it is back. Deleting it had changed the draws of `TestAFloodedCellKeepsItsRateAndServesQuietSenders`, which then failed for two seeds of four. One sender had taken
the overload for a link of 2 kbit/s. A few of its letters were refused for a gap, and it allowed them another 33 s for their bytes, with its window shut.
A refusal shows that a letter has crossed the link, so it now ends that allowance. The flood then drained in 29 to 34 s for 16 seeds, and not in 60.

## Details that `docs/protocol.md` gave until 5.0.0

| Timer | Value |
| --- | --- |
| Retry timeout, the wait for a small answer | 9/8 of the usual answer time and four times its spread, but 8 s at most. A letter also gets twice the time of its bytes and of those ahead. |
| Copy delay | the retry timeout less four round trips, from 60 ms up to the timeout. Past 3 KiB, repeats await any answer. |
| Last copy, through the third relay | two copy delays; once 40 texts have met no lost packet, when the answer is overdue |
| A standby steps in | after one retry timeout for each rank |
| Heartbeat, keep-alive and roll | every 26 s, or down to 22 on a slow link; the last two every 13 s on a thin one, or while answers are slow. A silent link is replaced within 30 s, or 90 for a standby that a metered device has asked to rest, and a relay drops a silent device after 3 min. A freshness proof is good for 45 s. |
| Knocking | A device that hears no relay dials its home relays in turn, one every 0.5 s or half a round trip, whichever is longer. That slows after 2 min, and after 5 only ordinary retries go on. A thin link with a round trip of 0.5 s or more gets no knocks. |
| Sweep | A relay is asked by datagram within 42 s of its last word (37 among 300 relays, 34 on a thin link), or about 15 s of a start (at once if the last search was cut short, or if `saved` waits for it). A silent one is dialled, after up to 3 s of repeats if others answer datagrams, and among over 160 relays from 39 s. Both tries recur within 54 s. |
| Mirrors and recovery addresses | in time to fetch a roster within 57 s; every 30 s for a device without a proof; every 10 s for a relay |
| Dial to a replacement | within 3 to 30 s, by the cell's size, if the other two home relays are connected; else at once |
