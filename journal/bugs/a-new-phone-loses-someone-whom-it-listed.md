# A founder's new phone lost someone whom it had listed

**Who found it.** The author of the fix for [ended teams](a-team-command-did-less-than-it-was-asked.md) named it, and an independent test showed it in the simulation.

**How it shows.** A founder's new phone runs `team set`, which exits with 0. Someone whom her last phone had removed then shows her farewell, and is out again. Nothing says so, and the next post misses her.
If the team had ended and the command was given its id, that was everyone who had been in it.

**Cause.** A removal wins over a change that has not seen it, and the new phone has seen only what the members show it. Given an id, it asked nobody.

**The first fix, which ended most of it.** It now asks with an id too, and goes on after 10 s without all the answers. One answer is enough for a team that is open, and for all who were in a team when it ended.
The command then names those removals, and its repeat follows them. The cost is those 10 s, for 30 days after a restore or a new phone, if someone who is asked is away.

**What that left.** Only her own phone has the farewell of someone who was removed before the team ended. And if nobody answers, any removal can come later.

**The second fix.** The removal still wins when it comes, since it may have had a good reason. But the founder's phone now shows the addition that it has undone as a change in doubt, in `team list`, after each post and on the chat page.
`team confirm` adds her again (`protocol/team/overruled.go`). That covers any right that the phone gave and lost to a change which follows none of its own. It uses the list of missed changes that a cut already keeps, and stores nothing new.

| Not built | Why not |
| --- | --- |
| Ask everyone who is listed | Each answer may be a whole list, so a team of 1,000 would bring hundreds of megabytes. And someone who is away still says nothing. |
| Add her again when her farewell comes | An old staff list would then bring back someone who was removed for a reason, and nobody would be told. |

**A check that changed.** The random tests of teams fail on any doubt that a phone could have settled itself. They now accept this one, only at the founder's later phone, and only for rights that its list lacks.

**Tests.** `TestAFoundersNewPhoneThatGivesTheIDHearsOfRemovalsFirst`, `TestAFoundersNewPhoneAsksAboutSomeoneWhomItListedAndAnOlderRemovalTakesOut`.
