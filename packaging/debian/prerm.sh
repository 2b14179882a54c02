#!/bin/sh
# The relay's folder stays, even on a purge: it may hold mail that nobody else has.
set -e
if [ "$1" = remove ] && [ -d /run/systemd/system ]; then
	systemctl disable --now driftwood-relay driftwood-mirror driftwood-monitor driftwood-gate
fi
if [ "$1" = remove ]; then
	rm -rf /usr/lib/driftwood/old
fi
