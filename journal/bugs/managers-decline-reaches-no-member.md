# A manager's decline of his own removal reaches no member

Found by an independent test of teams. Open.

A dismissed manager, who has not heard of that, removes the other manager. A member whose phone was off for both changes doubts both.
The manager declines the late one, but she still cannot post, and takes none of his later removals.

`Settle` in `internal/endpoint/teams/doubts.go` keeps a decline to one device if the change would dismiss that device.

`cases/bug-team-managers-decline-reaches-no-member` shows it.
