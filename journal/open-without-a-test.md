# Failures that could not be reproduced

| Run | What happened | What is known |
| --- | --- | --- |
| `load-and-check-3`, seeds 58202, 4101 and 7101 | A saved file was not fetched, and a roll call's table was wrong. | [They did not recur](checks-of-teams-and-roll-calls.md), and their records are gone. |
| An upgrade under load, seed 59302 | It timed out. | Not traced |
| `load-and-check-3`, seed 510203 | A member who had been added again still showed `removed`, after her folder was put back. | [Six scripts did not repeat it](check-of-the-record-4.0.0.md#a-member-who-stayed-removed). |

## Leads that nobody has followed

Independent tests of 4.0.0 left these. Those that were only read may be no bugs.

| Lead | Evidence |
| --- | --- |
| While both managers get mail without pause, a restored phone waited 100 s to post, where it had waited 60. | Seen twice |
| The 20 s wait for marks of cancels, and the 30 s wait for a third owner in `outbox/inquiry.go`, do not add up over short wakes. | Read. One try at the first did not show it. |
| If a relay's commits take over a second, a stamp can wait for the next packet. | Read |
| A camp's member with no link may vouch for an old list, and a new phone may take an accepted old list as its first. | Read |
