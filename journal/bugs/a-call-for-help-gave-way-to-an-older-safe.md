# A call for help gave way to a `safe` or a report that did not end it

**Who found it.** A reading of the shared roll call, and then a test of each suspicion. No release had the faults.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A day after her phone called and died, her laptop answered `safe`, and a caller outside her desk showed that. | A laptop could miss the close, so another device's call lapsed after a day. | It lapses only if that device is revoked. That device tells the others of the end, and they ask it hourly. |
| A closed call uncovered a `safe` from before it, when her phone had sent no answer with the call. | Only a copy whose caller had died was guarded. | Every table wants an answer since her last word, and `remind` asks her. |
| A report counted though she had called since. | It was compared with her clock, and dated by the reporter's. | A call has the relays' time, or else that of its arrival. A report has a time before which it was surely not made. |
| The other seats dropped the withdrawal of a seat whose clock was two days fast. | The same date ordered reports. | The same fix. |
| A revocation left the report of a seat whose clock had been set back. | "The last day" went by the report's own date. | It goes by its arrival. A copy likewise stays recent for two days after its last batch, whatever date its end has. |
| A copy lost her `help` when the starting seat was restored and her phone replaced. | Any row without a doubt replaced it. | Only a row with a later `safe` does. |
| One phone that answered 24 times a second held the checks for revoked phones to two a minute. | Every note counted as part of a flood. | Only each device's first answer counts, so a flood ends. |

Two faults had the opposite effect. A laptop that the closing seat had never heard of refused `safe` for a day. And once the operator had taken her duty addresses away, nobody
could close her call, so she was `help` in every roll call for good. The page also told her to give a refused `safe` again.

**Not chosen.** Taking `safe` while no desk answers. Whoever seizes her phone in the first minutes could then make her safe in a manager's table. A false `help` costs less, and her added text shows beside it.
Letting a phone deny a young call that it lacks, since it may have been restored.

**Left as it is.** A phone that has deleted a roll call does not
answer it for a later call, so only her own desk's table shows that. The starting seat, once restored, [does not learn a lost `help` back from the copies](a-stale-copy-showed-safe.md). Each call is closed singly, also when thousands answer `help`.

**The checkers.** `Watches` let a seat show any later text, even another person's, once a caller had ever been restored. `Musters` believed the table under test about her later answer. Both now go by the storm's own record of what a restore took.

**Test.** `internal/app/rollcall/desk_faults_test.go`, `TestDutyThePageRefusesSafeUntilADispatcherCloses` and `TestReleaseSharesARollCallOnRelaysAndWithPhonesOfTheLast`. The copy's date has none.
