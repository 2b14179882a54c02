# Joining again ignored the store's `--only`

Release 4.0.0 has this fault.

**How it shows.** With both `deal` files gone, `join --invite` called relays directly, although `mail.db` said that the device may use only its bridges.

**Fix.** `ways.Confinement` reads both copies, and either is enough. A store that cannot be opened stops the command before it calls anybody.

**Test.** `TestAnInvitationGoesOnlyByTheBridgesThatAFolderIsHeldTo`.
