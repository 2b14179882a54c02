# Relays forgot what the push service had said, and what they owed

**Found by** an independent test against public reports and specifications. The tests are in `internal/relay/wakes_faults_test.go`.

| Script, after `v5-report-` | Cause and fix | Test |
| --- | --- | --- |
| `alerts-stay-on-after-their-subscription-has-ended` | A relay dropped an ended subscription, and took it again. It now keeps a hash of the address, also after a 400, 401 or 403, and says so in its answer. The app subscribes afresh, at most once in ten minutes, since one relay may lie. | `TestAnAppLearnsThatTheServiceHasRejectedItsSubscription` |
| `restarts-forget-every-alert-that-is-owed` | What was owed was only in memory. A start now works it out from the mailbox. The row says whether she has been woken since her last letter, so an upgrade rings no phone again. | `TestAWakeThatIsOwedOutlastsRestartsAndOneThatWasTakenIsNotRepeated` |
| `relays-ignore-a-push-service-that-asks-for-a-pause` | A failure was tried again after 10 s. The two minutes now follow any post, and `Retry-After` is kept up to an hour. | `TestAFailedPostKeepsTheGapAndTheServicesPause` |

With the padlock on, a text gave no alert at all, since the app answered it and the page saw nothing. If alerts are on, the app now shows the same one itself. `TestRelaysWakeAClosedAppThroughAListedPushService`.

From reading: each service has its own 64 places, so a silent one holds up no other. A token is the same for six hours. A waiting key letter no longer hides the mail before it from the look at a mailbox.

We read the working group's late drafts of RFC 8030 (7.3 and 8.4) and RFC 8292. An ended subscription gets 404, and services also use 410. `Retry-After` is about one subscription, not the whole service.
Bad credentials get 401 or 403, a token may last 24 hours at most, and servers are encouraged to use one again.

**Cost.** After a failed post the next comes in two minutes, not ten seconds. A restart forgets a pause. The first start of this release wakes once more whoever has mail waiting.
The row and the answer each have fields at their end that 5.0.0 passes over. An app of 5.0.0 still says "On".
