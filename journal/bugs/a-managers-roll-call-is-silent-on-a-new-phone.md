# A manager's roll call is silent on a new phone

**Open.** Where there are duty addresses, only a dispatcher or the manager of an accepted team raises an alarm. A replacement phone gets its teams
back as `invited`, under Requests. So her manager's roll call is `quiet` there until she accepts each team again. A device that is restored from before
she joined a team does not know that team at all. A dispatcher's roll call still alarms. A laptop that was added beside a working phone had the team as accepted.

Seen on the real programs, and held by `TestKnownAManagerCannotAlarmHerNewPhone`.

The phone cannot tell a team that she had accepted from a stranger's. Trusting a list that added her before the phone's card would trust dates that its
manager writes. It needs her earlier word: an acceptance that the old phone signs, and that managers hand to the next.
