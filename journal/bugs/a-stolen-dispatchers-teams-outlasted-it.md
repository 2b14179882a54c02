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

## A theft that is reported late (K57)

Its teams stayed if the theft was reported after a week. To drop the week would silence every manager's roll calls whenever the dispatcher who made their teams leaves or changes her laptop.
To lapse them on a revocation with `--wipe` does the same for any lost laptop. Only the operator can tell the cases apart, so `revoke --stolen-since DATE` now signs a record that says so. Relays show it beside the seat's later cards.

A device keeps the sponsor after its week, and goes on looking it up each hour. A team that it accepted since that date becomes an invitation, and then only her own hand accepts it: the thief's friend has her device's signature by now.
A device that got a dispatcher's team from her other device, from a manager or from 5.0.0 cannot tell when it was accepted, so any reported theft of the founding key makes that lapse.

**Cost.** One look-up an hour for each dispatcher's device that has founded one of her teams. Devices and relays of 5.0.0 pass the record over.

**What is left.** A team that the friend founded himself stays on a device that she added after the week. A manager whom the thief appointed to an older team stays until he is dismissed, and the team's list shows him.
Its closes stand after a day, since a closed call is erased then, as the manual promises.

Held by `TestTheTeamsOfADispatchersDeviceLapseIfItsTheftIsReportedAfterAWeek`, which now gives the date, `TestATeamFromBeforeItsDispatchersDeviceWasStolenStays` and `TestAReportOfATheftIsShownBesideTheSeatsNextCard`.
