# `upgrade` says that it is done beside a running 3.0.0

**Who found it.** An independent test of the upgrade from 3.0.0.

**The promise.** A command that exits with 0 has done its job.

**How it shows.** The package does not restart a user's service, and step 5 of the upgrade does not say to. `driftwood upgrade` then prints "The folder is upgraded." and exits with 0. The folder has the old format, and 3.0.0 goes on running it with all its faults. `status` says nothing of that, and `doctor` says that nothing is wrong.

**Cause.** `share.HolderIsUpgraded` takes any program of protocol 3 for this release. `backup` and `passphrase` tell the two apart by the status's `format`.

**Script.** `cases/bug-ops-upgrade-says-done-beside-a-running-3.0.0`.

**Fix.** `upgrade` goes by the format that the running program reports. Beside 3.0.0 it exits with 1, and says to stop that. The changelog's step says to restart the service.

**Test.** `TestAFolderThatRelease3StillRunsIsNotCalledUpgraded`.
