#!/bin/bash
# Runs the named benchmarks of the web app side by side, each on four cores of its own, with the browsers' profiles in memory.
set -eu
cd "$(dirname "$0")"
[ $# -gt 0 ] || set -- Start/5x Save/5x Thousand/5x Memory
first=0
for name; do
	TMPDIR=/dev/shm taskset -c $first-$((first + 3)) go test -run none -bench "$name" -benchtime 1x -timeout 0 . 2>&1 | grep -v '^goos\|^goarch\|^pkg\|^cpu\|^PASS\|^ok' &
	first=$((first + 8)) # two threads may share a core
done
wait
