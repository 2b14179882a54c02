#!/usr/bin/env bash
# Generates the Java and Objective-C bindings, and fails if gobind leaves anything out, which it
# does with a comment and exit status 0. With --download it only fetches what that needs.
set -euo pipefail
cd "$(dirname "$0")/.."

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

# gobind must be a dependency of the module that it runs in, so this plays an app's module.
module=$(go list -m)
root=$PWD
cd "$scratch"
go mod init app
go mod edit -require "$module@v0.0.0" -replace "$module=$root"
cp "$root/go.sum" .
export GOFLAGS="${GOFLAGS:-} -mod=mod"
# Unlike go get, this asks no server once the modules are cached.
go mod edit -require golang.org/x/mobile@v0.0.0-20261011034528-197770444867 -tool golang.org/x/mobile/cmd/gobind
go list -deps golang.org/x/mobile/cmd/gobind "$module/mobile" >/dev/null
[[ ${1:-} != --download ]] || exit 0
go tool gobind -lang=go,java,objc -outdir out "$module/mobile"

grep -q syncUntil out/java/mobile/Device.java
if grep -rn '// skipped' out; then
	echo "gobind cannot bind the above: use only int64, bool, string, []byte and this package's types" >&2
	exit 1
fi
