# A list's letters waited for a stalled lead

**Found by** `TestAListWhoseQuestionIsLostOnAFullLinkLeavesSoonAfterThatClears`, which failed at 3 of 20 seeds, and at its own once another change had moved the draws.

**Cause.** The question about a list's readers was answered only through its fourth way, and the letters then left through the first, whose connection was still stalled.

**Fix.** The ways that lost the question count as having missed it. The test then passed 20 of 20 seeds.
