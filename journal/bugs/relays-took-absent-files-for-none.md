# A merge and an upgrade took absent attachments for none (OP5, K4)

**Who found it.** An independent test of the operator's tools, and the project's own journal.

**How it showed.** `merge` exited with 0 on a copy that broke off among its attachments (OP5). A relay that was upgraded without its volume of attachments
saved new ones beneath the mount point (K4).

**Cause.** Neither compared the files with the store's claims on them.

**Fix.** After its last path, `merge` reads every file for which the relay may have given a receipt, and exits with 1 unless all are whole. An upgrade waits at an empty
`data/blobs` that is no mount point, if the old store says that it holds a file.

**Left.** If an old store holds no file, nothing in its folder shows that a volume belongs there. The upgrade's steps say to mount the volumes first.
That folder is the same as one whose attachments are all delivered, so waiting would stop the upgrade of most relays that have no volume. A volume that returns erases nothing: the relay finds the files missing,
reports a lost store, and its cellmates mend it. If two relays hide the same file, it has to be merged from beneath the mount point.
That was run on real relays of 2.0.0, with all three hiding a saved photo whose sender was destroyed. `status --check` failed, and after `merge` the photo arrived. A relay cannot look there itself: that takes the right to mount.

**Cost.** A merge reads all of the relay's attachments once more. A disk that has really lost one needs `--whole`.

**Tests.** `relay_files_test.go` in `testkit/formats`.
