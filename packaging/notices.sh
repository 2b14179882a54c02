#!/usr/bin/env bash
# Prints the licences and notices of all that the named packages link, their own
# module aside. Run it in that module, with the variables of the build.
#
#   GOOS=android GOARCH=arm64 packaging/notices.sh ./mobile
set -euo pipefail
export LC_ALL=C

# Each line is a module, its folder, and a folder inside that. A package's own folder and those
# above it count too, since code that a module took from elsewhere has its licence beside it.
linked_folders() {
	echo "Go $(go env GOVERSION)|$(go env GOROOT)|"
	go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Version}}|{{.Dir}}|{{slice $.ImportPath (len .Path)}}{{end}}{{end}}' "$@" |
		awk '{ do print; while (sub("/[^/|]*$", "")) }'
}

folders=$(linked_folders "$@" | sort -u)
echo "This software includes the following works, each under its own terms."
while IFS='|' read -r module root folder; do
	licensed=
	for path in "$root$folder"/*; do
		[[ -f $path && $path != *.go ]] || continue
		case ${path##*/} in
		LICEN[CS]E* | [Ll]icen[cs]e* | UNLICENSE* | COPYING*) licensed=yes ;;
		NOTICE* | [Nn]otice* | PATENTS* | COPYRIGHT*) ;;
		*) continue ;;
		esac
		printf '\n======== %s: %s\n\n' "$module" "${path#"$root"/}"
		cat "$path"
	done
	if [[ -z $folder && -z $licensed ]]; then
		echo "$module has no licence file in $root, so it cannot be shipped" >&2
		exit 1
	fi
done <<<"$folders"
