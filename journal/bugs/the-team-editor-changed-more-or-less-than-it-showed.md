# The page's team editor changed more, or less, than it showed

P12, P13, P20, P25. Found by an independent test of the pages in a browser.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A staff list replaced the members at once, also from "New team" with a team's id (P12). | The file went straight to the device. | It only fills in the form, which says whom saving removes. An id that is taken is refused. |
| The founder could not be demoted (P13). | The form left out a manager who is not listed. | It shows her. |
| The founder was named as having added everyone (P20). | The device did not say who had. | A team has `added_by`. |
| Someone who had left could not come back (P25). | There was no button. | "Join again". |

**Cost.** One more touch to save a staff list.

**Tests.** `teams_test.go` in `internal/app/chat`.
