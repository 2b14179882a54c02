# A liar held up each late letter in turn

Found by seed 9320000 of `TestHarsh`, at 8343c290: a backlog moved by one message each 3.5 s.

**Cause.** After a restore, a late letter waits up to 3 s for an owner that counts as away but is linked, since that one may have just come back with the only ack. The wait began anew for each letter.
A backlog's letters usually share it. But this mailbox was full, and so took one letter at a time, and its lying owner never replied.

**Fix.** Such an owner is always waited for until its reply is due. Beyond that it may be overdue for 6 s in all on each link. The seed's backlog now moves by one message each 0.25 s.

We did not simply stop waiting for an owner that has missed a reply, since a liar could then reply to each question after 2.9 s. A liar that makes a new link gets a new 6 s, as an honest owner that has restarted must.

**Test.** `TestASlowOrSilentOwnerDoesNotHoldUpEachLateLetterInTurn`.
