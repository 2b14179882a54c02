#!/bin/sh
# Runs a device. If its folder is of an earlier release, that release's program runs until the relays are upgraded.
# The folder and its passphrase must come from DRIFTWOOD_DIR and DRIFTWOOD_PASSPHRASE_FILE, and not from flags.
set -e
old=/usr/lib/driftwood/old/driftwood
if [ -x "$old" ]; then
	/usr/bin/driftwood upgrade --when-ready -- "$old" run "$@"
fi
exec /usr/bin/driftwood run "$@"
