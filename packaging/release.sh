#!/usr/bin/env bash
# Builds the shipped programs, the web app, their licence notices and the Debian
# packages into a folder. The same commit and Go version give the same bytes on any machine.
#
#   packaging/release.sh                    every system, into dist/
#   packaging/release.sh out linux/arm64    the named systems, into out/
set -euo pipefail

shipped=(./cmd/driftwood ./cmd/driftwood-relay ./cmd/driftwood-root ./cmd/driftwood-ops)
out=${1:-dist}
targets=("${@:2}")
((${#targets[@]})) || targets=(linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64)
if [[ -n $(ls -A "$out" 2>/dev/null) ]]; then
	echo "$out is not empty: remove it, or name another folder" >&2
	exit 1
fi
mkdir -p "$out"
out=$(cd "$out" && pwd)
cd "$(dirname "$0")/.."

# The programs know their release. The package adds a Debian revision, by which a later commit sorts above an earlier one.
release=$(sed -n 's/^const Release = "\(.*\)"$/\1/p' internal/protocol/wire/version.go)
commit=$(git rev-parse HEAD | cut -c-12)$([[ -z $(git status --porcelain --untracked-files=no) ]] || echo +modified)
committed() { TZ=UTC git log -1 --date="format-local:$1" --format=%cd; }
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
VERSION=${release:?}-$(committed %Y%m%d%H%M%S).$commit
export SOURCE_DATE_EPOCH VERSION

# Every setting that a builder's environment could change is fixed here.
fixed=(CGO_ENABLED=0 GOAMD64=v1 GOARM64=v8.0 GOWASM= GOFIPS140=off GOWORK=off GOFLAGS=-mod=readonly)

# The manual comes first, since a dead link stops the release.
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
export MANUAL=$scratch/manual
mkdir "$scratch/tracked"
git ls-files -z | tar -c -f - --null -T - | tar -x -f - -C "$scratch/tracked"
env "${fixed[@]}" go run -trimpath ./packaging/manual "$scratch/tracked" "$MANUAL"

echo "building the web app, which takes some minutes to compress" >&2
export WEB=$out/web
notices=$(env "${fixed[@]}" GOOS=js GOARCH=wasm packaging/notices.sh ./web/device)
notices+=$'\n\n======== hash-wasm: LICENSE.txt\n\n'$(cat web/app/hash-wasm/LICENSE.txt)
env "${fixed[@]}" go run -trimpath ./web/build "$WEB"
cat >"$WEB/THIRD-PARTY-NOTICES.txt" <<<"$notices"
env "${fixed[@]}" go run -trimpath ./web/pack "$WEB" >&2
# The package takes a tree's modes and dates from the disk.
find "$WEB" "$MANUAL" -type d -exec chmod 755 {} + -o -exec chmod 644 {} +
TZ=UTC find "$WEB" "$MANUAL" -exec touch -t "$(committed %Y%m%d%H%M.%S)" {} +

for target in "${targets[@]}"; do
	echo "building $VERSION for $target" >&2
	export ARCH=${target#*/} PROGRAMS=$out/${target/\//-}
	settings=("${fixed[@]}" "GOOS=${target%/*}" "GOARCH=$ARCH")
	# The notices come first, so that no program is left without them.
	notices=$(env "${settings[@]}" packaging/notices.sh "${shipped[@]}")
	env "${settings[@]}" go build -trimpath -buildvcs=false -o "$PROGRAMS/" \
		-ldflags "-s -w -X tideline.example/driftwood/internal/platform/cli.commit=$commit" "${shipped[@]}"
	cat >"$PROGRAMS/THIRD-PARTY-NOTICES.txt" <<<"$notices"
	if [[ $target == linux/* ]]; then
		CGO_ENABLED=0 GOFLAGS=-trimpath go tool -modfile=.ci/tools.mod nfpm package --config packaging/debian/nfpm.yaml \
			--target "$out/driftwood_${VERSION}_$ARCH.deb" >&2
	fi
done

cd "$out"
sums=$(find . -type f | cut -c3- | LC_ALL=C sort | xargs shasum -a 256)
cat >SHA256SUMS <<<"$sums"
printf '%s\n' "$out"/*
