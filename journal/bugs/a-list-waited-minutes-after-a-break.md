# A send to many waited for minutes after a break

**How it showed.** In Random 41007009 and Moving 41500579 a connected device kept some messages `queued` for over two minutes, with no reason shown. Later mail to those names waited behind them. Nothing was lost.

**Cause.** Before a letter to many is sealed, its sender asks the owners who can read that form. An unanswered question is repeated after the time that the link's queue needs. During a break the link can seem to be the thinnest,
with all that it was sent still in its queue. With 18 kB that gave 148 s, and a photo would give more. The wait was never looked at again.

**Fix.** It is worked out afresh every 8 s, and can only shrink.

**Not chosen.** A cap of 8 s. On a link that really is thin and full, the question would be given up, and the list would be sealed singly at many times the bytes.

**Not changed.** A passage through a stand-in cell has a wait of the same form. It was not seen to fail.

**Test.** `TestAListWhoseQuestionIsLostOnAFullLinkLeavesSoonAfterThatClears`.
