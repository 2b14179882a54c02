# A repeated photo is never delivered under a fetch limit

Open.

**Who found it.** An independent test of the clients.

**How it shows.** A recipient with a fetch limit has fetched a photo, and a standby then repeats it under its id. The repeat stays `saved`, so `--wait delivered` exits with 4. The recipient sees only a complete file.

**Cause.** `absorbResend` in `inbox/resends.go` awaits the repeat's file although the first is whole. The limit puts it off, and nothing shows it to the user.

**Script.** `cases/bug-client-repeated-photo-is-never-delivered`.
