# A blocked person or a stranger still reaches her

Found on the real programs, with ordinary commands.

| What he did | What she saw | Cause | Fix |
| --- | --- | --- | --- |
| Blocked, he founded a team with her in it, and posted. | It entered her inbox, and raised a notification. If he managed another of her teams, it was accepted for her. | A block spared every post, and trust in managers overlooked blocks. | It spares a post only in an accepted team whose list lets him post. His new team is a request. |
| Blocked, he set the conversation's timer. | Her own later messages to him would disappear. | The block passed over automatic messages. | That one is blocked too. |
| She blocked `bilal--2` before her device had its card. | His mail came, though `block` listed him. | The row had the device's name, and mail is judged by its person. | The first message moves the block to the person. |
| A stranger posted to a team that she had declined, or removed her just after posting. | It was no request, so the page announced it. | Only the state `invited` made a request. | A team in which a stranger has posted stays one until she accepts it. |

Not chosen for the last: a request for any team that she is no longer in. The last posts of a real team would then be silent. So a row notes that
a post came while it was accepted.

Tests: `TestDutyABlockedPersonGetsNoWordInByATeamOrATimer` and `TestDutyAStrangersTeamStaysSilentOnceItIsDeclinedOrEnded` in `e2e`, and `TestScreeningHoldsInAStorm`.
