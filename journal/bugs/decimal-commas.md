# A location with decimal commas arrived as another place

Covers R2.

**Cause.** The parser kept a link's first two numbers and dropped all the others, as an altitude. So `geo:9,0108,38,7613` became 9, 108.

**Fix.** Whatever can be read as two places is refused, with the cause. That is more than three numbers, and three with a bare comma between two whole ones,
as in `9,38,7613` or `9.01,38,76`. Reading four numbers as two decimal ones was rejected: it is a guess, and would not help with three.

Of the same kind, and also refused now: `geo:33,5;36,2`, `1°5, 9°7` (read as 15, 97), another `crs`, and a query that does not parse, which fell back on the link's 0,0.
The page's dialog now asks the device at once, and shows the place that will be sent.

**Tests.** `TestLocationsAsPeopleGiveThem`, and `TestAConversation` for the dialog.
