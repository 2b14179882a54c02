# A hang-up kept a sent file, and its token

CLI12. Found by an independent test of the clients.

**How it showed.** After `delete` the file stayed for an hour, and its token sent it again.

**Cause.** Any error of the call was taken for a refusal.

**Fix.** A token is kept only if the call was surely refused.

**Cost.** A caller that hangs up before anything is stored must post the file again.

**Test.** `TestAHangUpUsesUpTheTokenOfAStoredMessage`.
