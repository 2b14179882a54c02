#!/bin/sh
# The service is not enabled here: a relay first needs a key and a roster.
set -e
[ "$1" = configure ] || exit 0

adduser --quiet --system --group --no-create-home --home /var/lib/driftwood-relay driftwood
install -d -o driftwood -g driftwood -m 0700 /var/lib/driftwood-relay

if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
	systemctl try-restart driftwood-relay
fi
