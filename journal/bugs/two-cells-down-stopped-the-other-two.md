# With two of four cells down, the other two showed nothing as saved (RS3, RS5)

**Found by** an independent test of the roster's paths. A rebooted phone's mail did not even leave.

**Cause.** After a failed pick a device needs two cells, and its own counted only if the roster listed exactly three.

**Fix.** Its own cell counts beside any other. Later picks favour the cells that were heard from in the last minute, since a blind pick would take minutes to find one live cell of 19. One pick in four still goes anywhere.

**Cost.** A seized home cell now needs one other seized cell for a proof after a failure, and not two. The roll and the sweep still find the newer roster.

**Test.** `TestADevicesOwnCellAndAnyOtherMakeAProof`, which also shows that its own cell alone makes none.
