# The padlock stops a message whose photos are not ready

**Who found it.** An independent test of the clients.

**How it shows.** She chooses eight photos, and touches Send and then the padlock. Neither the photos nor their text leave, and the locked page does not say so.

**Cause.** `sender.js` starts a message only after its photos are reduced and uploaded. The lock refuses those calls.

**Script.** `cases/bug-client-padlock-stops-a-file-and-the-text-behind-it`.

**Fix.** For ten minutes, the lock admits the three calls that finish a message which the device has kept. None of them shows anything. Putting the lock off instead would leave the mail open to a reload.

**Cost.** In that time a locked page can store files, which only that message can use.

**Test.** `TestALockAsksNothingAndKeepsWhatOnlyTheTabHas` now requires the message before the unlock.
