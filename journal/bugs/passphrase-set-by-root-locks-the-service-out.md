# A passphrase that root sets locks a service out

**Who found it.** An independent test of a device's folder.

**How it shows.** Root runs `driftwood passphrase` on a stopped device of another user, and it exits with 0. That user is then told that the identity is missing or damaged, and to restore a backup or enrol a replacement. Release 3.0.0 goes on working.

**Cause.** A [new key](an-old-passphrase-opens-later-mail.md) replaces both copies of the identity, `mail.db` and `secrets.db`, which then belong to root. `cmd/driftwood` never calls `cli.CheckOwner`.

**Script.** `cases/bug-ops-passphrase-set-by-root-locks-the-service-out`.

**Fix.** `passphrase` refuses root in another user's folder, and names the `sudo` to use.

**Test.** Only the script, since it needs root.
