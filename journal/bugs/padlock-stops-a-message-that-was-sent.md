# The padlock stops a message that was sent

**Who found it.** An independent test of the clients.

**How it shows.** She sends two texts while no relay answers, and touches the padlock. The link comes back two seconds later. Only the first text leaves, and the locked page says nothing of the second.

**Cause.** `sender.js` releases a conversation's messages one at a time, and each waits for its check of keys. The lock refuses the second release.

**Script.** `cases/bug-client-padlock-stops-a-message-that-was-sent`.

**Fix.** It shares its cause with [the overtaken text](call-for-help-overtakes-an-earlier-text.md): the page drove the wait. Now it only starts each message, which takes no round trip, and the device finishes it.

**Test.** `TestAnAnswerDoesNotOvertakeTextsThatAwaitWordOfKeys` starts two on a silent link. The lock itself is only in the script.
