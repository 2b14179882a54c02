# A new passphrase keeps the old key beside a running 3.0.0

**Who found it.** An independent test of backups and upgrades.

**The promise.** Each change of passphrase gives the folder a new key, so an old copy of it and the old passphrase open nothing that is written later.

**How it shows.** The new program is installed, and the device's service has not been restarted. `passphrase` succeeds with no warning. The old key file and the old
passphrase still open all later mail, also what this release stores after the restart.

**Cause.** The command hands the change to the running 3.0.0, which only wraps the same key again. The upgrade of the folder draws no new key either.

**Script.** `cases/bug-ops-new-passphrase-keeps-the-key-beside-a-running-3.0.0`.

**Fix.** The command refuses while an earlier release runs the device, which it tells by the status's new field `format`.

**Cost.** The change waits for the upgrade.

**Failed attempt.** Going by `protocol`, which 3.0.0 gives too.

**Test.** Only the script, since it takes the real 3.0.0.
