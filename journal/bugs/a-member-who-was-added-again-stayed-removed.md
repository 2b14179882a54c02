# A member who was added again stayed removed

**Who found it.** A new test of cuts. [A load](../check-of-the-record-4.0.0.md#a-member-who-stayed-removed) had shown the same signs once, and its record is gone, so nothing proves that the cause was the same.

**How it showed.** Her phone answered each list and each post with her farewell, got nothing back, and showed `removed` for good. No phone showed a doubt.

**Cause.** She had been a manager, and her farewell had a removal that the others lacked, such as her own resignation. A dismissal waits for all that it follows. Only she had held those changes, and she had erased them with the list.

**Fix.** A manager's phone shows that farewell as a change in doubt, if its signer had lost her place or her phone (`isStranded` in `endpoint/teams/take.go`). Either answer ends the matter.

**Test.** `TestAManagerWhoResignedAsSheWasRemovedCanBeAppointedAgain`.
