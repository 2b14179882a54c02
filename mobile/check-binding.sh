#!/usr/bin/env bash
# Generates the Java and Objective-C bindings, and fails if gobind leaves anything out, which it
# does with a comment and exit status 0.
set -euo pipefail
cd "$(dirname "$0")/.."

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

# gobind must find its own module among ours, so it is added to a copy of the module file.
cp go.mod go.sum "$scratch"
export GOFLAGS="-modfile=$scratch/go.mod"
go get -tool golang.org/x/mobile/cmd/gobind@v0.0.0-20261011034528-197770444867
go tool gobind -lang=go,java,objc -outdir "$scratch/out" ./mobile

grep -q syncUntil "$scratch/out/java/mobile/Device.java"
if grep -rn '// skipped' "$scratch/out"; then
	echo "gobind cannot bind the above: use only int64, bool, string, []byte and this package's types" >&2
	exit 1
fi
