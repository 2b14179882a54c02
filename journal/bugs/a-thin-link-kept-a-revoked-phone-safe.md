# A thin link kept a revoked phone `safe`

**How it showed.** At 2 kbit/s a caller checks one name a minute. So among 40 people, a revoked phone's row could stay `safe` for 40 minutes.

**Cause.** The only question was a look-up, whose three answers cost a kilobyte, though nearly all say that nothing has changed.

**Fix.** Each batch of look-ups also names, in as many bytes again, the phones of those who are safe. Two relays send the records of any that has ended, and nothing for the rest. Every relay has every end, so none needs to ask another.
Relays of 4.0.0 pass over that field, so silence is no evidence. The rounds go on as before, and only they give a row its `checked` time.

| In the simulation, 40 people, 2 kbit/s | Before | After |
| --- | ---: | ---: |
| Until the row shows `revoked`, beside a relay that hides it | up to about 40 min | 27, 89 and 87 s |

The simulation's names have three letters. With twelve, a batch covers about 30 people, so 1,000 who are all safe take about an hour at that rate, where they took 17. That was not measured.

**Cost.** The checks keep their tenth of the link, so where many are safe, a round of look-ups takes up to twice as long. A seized relay learns which of the people asked are shown as safe. It could already tell that from the order of the look-ups.

| Not built | Why not |
| --- | --- |
| A reply that vouches for the rest | The rounds could then go, but only once no relay runs 4.0.0. |
| A list of all ends since some time | Relays learn ends in different orders, and keep no such time. A network of 40,000 has many that concern no caller. |

**Test.** `TestOnAThinLinkARevokedPhoneIsNotSafeForAWholeRound`.

## A large table still took an hour (K21)

The screening went through all who are safe, so its time grew with the table. A relay now answers it with the first four bytes of each key of which it has lately learned an end, and the caller asks about those first. The bytes name nobody to a device that does not know the key.
They are only a hint: a liar can waste the places in a screening, and the caller's share of its link stays the same.

With 500 people at 2 kbit/s, five revocations were found after 4 to 243 s. Before, the first took 402 s, and the second had not been found after 420 s.
A relay keeps these ends in memory, and tells a new link of only the last 32. The rounds remain for all others.

**Test.** `TestOnAThinLinkARevocationIsFoundAsSoonInALargeTable`.
