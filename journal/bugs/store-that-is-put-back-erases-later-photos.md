# A store that is put back erases later photos

**Who found it.** An independent test of a device's folder.

**How it shows.** A user moves `mail.db*` away, restores a backup, and receives a photo. She runs the earlier store for a moment, to rescue an older photo, and then returns to the later one. Its photo is gone, though the sender has seen `delivered`.

**Cause.** `sweep` in `kv/sqlitekv/aside.go` sets unknown files aside only if the store reports damage. One that comes back with its own `mail.db-ages` reports none, and so erases them.

**Script.** `cases/bug-ops-store-that-is-put-back-erases-later-photos`.

Open.
