# A file that waited in a camp was given up (WAY2)

**Who found it.** An independent test of camps, with `bug-ways-waiting-photo-is-given-up-and-erased`.

**How it showed.** A photo was too large for a pouch, and its text went ahead. After 72 hours the recipient showed it as `lost`, which began the message's life. The message was erased before its sender had a link.

**Cause.** The recipient took 72 hours to prove that no upload would come, though its owners held the sender's claim.

**Fix.** An owner says whether it has a claim that awaits the blob (`Claimed`), and a file is lost only when two have none. A claim that came in a pouch lasts 30 days from its last offer. A device also
waits 30 days for a file whose text came from nearby. A file that the owners lack now says so as its reason.

**Cost.** Such a claim counts against its sender's quota for 30 days, and a timed message waits as long for a sender who is lost in a camp.

**A wrong guess.** The first draft read the claim off a mark that a relay sets only seconds after its start. The case restarts its relays, and still failed.

**Left.** A sender who had a link, and then has neither a link nor a courier for 72 hours, looks just like a lost one.

**Tests.** `TestAFileThatWaitsInACampIsNotGivenUp`. `TestAFileWhoseSenderIsLostStillShowsAsLostAfterThreeDays` holds the other side.
