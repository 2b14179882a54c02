# An old passphrase opens later mail (L17)

Open.

**Who found it.** An audit of the stated limits.

**How it shows.** Whoever has an old backup or key file, and its passphrase, can read the folder after the passphrase has been changed.

**Cause.** A change of passphrase seals the folder's key again, and keeps that key. A fix must encrypt the folder afresh. None has been tried.

**Test.** `TestKnownAnOldSecretOpensNoLaterMail`.
