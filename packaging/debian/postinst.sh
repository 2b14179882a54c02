#!/bin/sh
# No service is enabled here: each first needs a roster or a first-boot ticket.
set -e
[ "$1" = configure ] || exit 0

adduser --quiet --system --group --no-create-home --home /var/lib/driftwood-relay driftwood
install -d -o driftwood -g driftwood -m 0700 /var/lib/driftwood-relay

# The mirror, the monitor and the gate face the network too, and must not be able to reach the relay's key.
for user in driftwood-mirror driftwood-monitor driftwood-gate; do
	getent passwd $user >/dev/null && continue
	adduser --quiet --system --group --no-create-home --home /var/lib/$user $user
	# Releases up to 2.1.0 ran the mirror as driftwood. systemd hands over its folder, and this its certificate.
	if [ $user = driftwood-mirror ]; then
		for word in $(sed -n 's/^TLS=//p' /etc/driftwood/mirror.env | tr "=\"'" '   '); do
			case $word in /*) chown --from=driftwood $user "$word" 2>/dev/null || true ;; esac
		done
	fi
done

if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
	systemctl try-restart driftwood-relay driftwood-mirror driftwood-monitor driftwood-gate
fi
