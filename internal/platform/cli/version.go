package cli

import (
	"cmp"
	"runtime/debug"

	"tideline.example/driftwood/internal/protocol/wire"
)

// commit is set by packaging/release.sh. That keeps Go's own stamp out, since a tag or a stray file would change its bytes.
var commit string

// version is the release, and then the commit if the build knows it.
func version() string {
	var settings []debug.BuildSetting
	if build, ok := debug.ReadBuildInfo(); ok {
		settings = build.Settings
	}
	if known := cmp.Or(commit, stampedCommit(settings)); known != "" {
		return wire.Release + " (commit " + known + ")"
	}
	return wire.Release
}

// stampedCommit reads what 'go build' and 'go install' note in a clone.
func stampedCommit(settings []debug.BuildSetting) string {
	var revision, modified string
	for _, s := range settings {
		switch {
		case s.Key == "vcs.revision":
			revision = s.Value[:min(12, len(s.Value))]
		case s.Key == "vcs.modified" && s.Value == "true":
			modified = "+modified"
		}
	}
	if revision == "" {
		return ""
	}
	return revision + modified
}
