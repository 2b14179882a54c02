#!/bin/sh
# A device's program from before release 3 is kept, since only that can move mail until the relays are upgraded.
set -e
if [ "$1" = upgrade ] && [ -x /usr/bin/driftwood ] && ! /usr/bin/driftwood --help | grep -q '^ *upgrade\b'; then
	install -D -m 0755 /usr/bin/driftwood /usr/lib/driftwood/old/driftwood
fi
