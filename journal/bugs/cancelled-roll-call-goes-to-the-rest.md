# A cancelled roll call goes to the rest of its list

**Who found it.** An independent test of the clients.

**Promise.** `cancel --post` takes back each message of a post that has not left, and exits with 0 only if that was all (MAIL-9, TEAM-6).

**How it showed.** With no link, a dispatcher started a roll call to 20,002 people and pressed Ctrl-C. `cancel --post` said "3072 of 3072 cancelled", and exited with 0.
At the next start the order went to all the others. `start --wait queued` does the same with no Ctrl-C: it exited with 0 when 11,264 were in the outbox.

**Cause.** Questions become messages 512 at a time (`work` in `app/rollcall/send.go`). A post's tally and `Posts.Cancel` know nothing of the duties that are left.

**Script.** `cases/bug-client-cancelled-roll-call-goes-to-the-rest`.

**Fix.** `Posts.Cancel` first takes back the duties of that post (`Withdraw`). The tally counts only those that had become messages.

**Test.** `TestACancelledPostTakesBackWhatIsStillOwed`, `TestACancelledEndTakesBackWhatIsStillOwed`.
