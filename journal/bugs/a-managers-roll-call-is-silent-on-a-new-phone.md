# A manager's roll call was silent on a new phone

**Fixed.** Where there are duty addresses, only a dispatcher or the manager of an accepted team raises an alarm. A replacement phone got its teams
back as `invited`, so her manager's roll call was `quiet` there. A device that was restored from before she joined did not know the team at all.

The phone cannot tell her team from a stranger's, so it needs her earlier word. A device that screens its mail now signs each acceptance, and sends it
to the team's managers: one hidden message to each, once. A manager returns it when she meets a new device of that member, when that device says that
a roll call raised no alarm, and when it asks after an invitation. An open roll call that was quiet then alarms, and its caller's warning ends.
The page had no notification for that, even when the user accepted the team by hand.

| Not chosen | Why |
| --- | --- |
| Trusting a list that added her before the phone's card | Its manager writes those dates. |
| Letting any inviter alarm a phone for a month after a loss | A stranger could. |
| The acceptance in each question | A question to many goes up once, so its copies cannot differ. |
| Keeping acceptances at the duty desks | Every seat would get a message for each person and team. |

At first a new phone asked every manager of an invitation. A stranger could list 15 names with no device in each of 64 teams, and those questions then stayed in her outbox as unsaved mail: 150 for ten teams in a test.
It now asks only the managers whose cards it has (`TestAStrangersInvitationsDoNotFillANewPhonesOutbox`). Any other returns the acceptance when she meets the phone, or hears that it raised no alarm.

A restored device then needed two round trips to the manager's, which might be offline. So a manager now returns the acceptance by itself, a second after a question that has not been acknowledged, to eight people a second at most.
Whoever returns it counts as a manager until the list comes. Only managers are given it, and each could already show an old list. Sending the list too would cost up to 1,000 names for each person.

## What is left

- A manager who goes offline at once has done that only for some. A command waits for the first 32.
- Nothing is kept by a manager who ran 4.0.0 when it was sent, or was restored from before then, or if both phones are replaced at once.
  The caller is then warned, as before. A manager's new phone is sent it again.
- Her phone's thief can accept a friend's team, and a manager who lies can return the acceptance of a team that she has left. She can leave it again.

Held by `internal/app/rollcall/authority_test.go`, `team_acceptances_test.go` and `TestReleaseLetsAuthorityFollowHerToEachDevice`.
