package cli

import (
	"runtime/debug"
	"testing"
)

func TestTheCommitComesFromTheBuildsStamp(t *testing.T) {
	revision := debug.BuildSetting{Key: "vcs.revision", Value: "5a5de8f3c0ffee0123456789abcdef0123456789"}
	for want, settings := range map[string][]debug.BuildSetting{
		"":                      {{Key: "GOOS", Value: "linux"}},
		"5a5de8f3c0ff":          {revision, {Key: "vcs.modified", Value: "false"}},
		"5a5de8f3c0ff+modified": {revision, {Key: "vcs.modified", Value: "true"}},
	} {
		if got := stampedCommit(settings); got != want {
			t.Errorf("%v gave %q, and not %q", settings, got, want)
		}
	}
}
