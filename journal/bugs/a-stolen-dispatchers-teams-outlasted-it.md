# A stolen dispatcher's teams outlasted it

**Fixed.** A team that a duty address founds needs no accepting. Its thief could found one and appoint a friend, who could alarm its members for good,
and found further teams that needed no accepting. Worse, the revoked key could go on signing first changes: the friend added one of his own, so the
list's last change had a working key, and the founder's name was trusted.

Now a founder's name counts only if her working phone has signed some change, on a device that screens its mail. And a team that is accepted on a
dispatcher's word alone names that device as its sponsor, as do those that its managers found. The sponsor is looked up hourly for a week. If it
ends in that time, those teams become invitations again. The user's own acceptance ends the doubt.

The week is a guess between two harms. A theft that goes unreported for longer leaves its teams accepted. A dispatcher's first device that is merely
replaced within a week of founding a team makes its members accept it by hand, and its managers are warned that they raise no alarm.

Held by `TestTheTeamsOfAStolenDispatchersDeviceLapseWithIt` and `TestARevokedDispatchersKeyFoundsNoTeamThatNeedsNoAccepting`.

## On a device that she added that week

An independent test found one more way. Her phone gave the list to her new laptop, which took that for her own acceptance, with no sponsor. The thief's friend could then alarm the laptop for good, and was sent her signature.
Her first device now gives her others no list that has a sponsor. They get it from the team, and note the sponsor themselves (`TestAStolenDispatchersTeamLapsesThoughSheHasAddedADevice`).

## Still open: a theft that is reported late (K57)

Its takes now fall at any age. Its teams still stay after a week, and its closes after a day. A closed call is erased then, as the manual promises, so there is nothing to ring.
For teams, two fixes were weighed, and neither was built. To drop the week would silence every manager's roll calls whenever the dispatcher who made their teams leaves or changes her laptop. To lapse them only on a revocation with
`--wipe` does the same for any lost laptop. Both make true alarms quiet, which is the worse harm. A fix needs the revocation to say since when the device was in other hands.
Shown by `TestKnownTheTeamsOfADispatchersDeviceLapseIfItsTheftIsReportedAfterAWeek`.
