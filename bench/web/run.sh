#!/bin/bash
# Runs the web app's timed benchmarks side by side, each on four cores of its own, with the browsers' profiles in memory.
set -eu
cd "$(dirname "$0")"
first=0
for name in "${@:-Start/5x Save/5x Thousand/5x Memory Start/1x Save/1x Thousand/1x}"; do
	for each in $name; do
		TMPDIR=/dev/shm taskset -c $first-$((first + 3)) go test -run none -bench "$each" -benchtime 1x -timeout 0 . 2>&1 | grep -v '^goos\|^goarch\|^pkg\|^cpu\|^PASS\|^ok' &
		first=$((first + 4))
	done
done
wait
