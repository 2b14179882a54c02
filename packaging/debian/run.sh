#!/bin/sh
# Units that were written for 3.0.0 or 4.0.0 may name this script in their ExecStart.
exec /usr/bin/driftwood run "$@"
