# One deleted file stopped every new roster (RS2)

**Who found it.** An independent test of the roster's paths.

**How it showed.** A running phone or relay that lost one of its two roster files took no new roster until it was restarted.

**Cause.** The vault chose between creating and overwriting a file by the size that it had seen at its start.

**Fix.** A write that finds its file gone makes it again, if the other is there. With both gone the folder has been wiped or moved, and the write still fails. That costs nothing.

**Test.** `TestAVaultGoesOnWhenOneOfItsFilesIsDeleted`.
