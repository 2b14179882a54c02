package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
)

func TestNoticesNameJustWhatIsLinked(t *testing.T) {
	t.Parallel()
	dependOnSources()
	s := newSite(t, "")
	s.env = os.Environ()
	files := fstest.MapFS{}
	for name, text := range map[string]string{
		"go.mod": `module app
			go 1.26
			require (
				lib.example/a v1.0.0
				lib.example/bare v1.0.0
			)
			replace lib.example/a => "./a folder"
			replace lib.example/bare => ./bare`,
		"LICENSE":                        "the app's terms",
		"app.go":                         `package app; import _ "lib.example/a/borrowed/used"`,
		"app_windows.go":                 `package app; import _ "lib.example/bare"`,
		"app_test.go":                    `package app; import _ "lib.example/bare"`,
		"a folder/go.mod":                "module lib.example/a",
		"a folder/License.md":            "the module's terms",
		"a folder/NOTICE":                "the module's notice",
		"a folder/borrowed/COPYING":      "the borrowed code's terms",
		"a folder/borrowed/used/used.go": "package used",
		"a folder/unused/LICENSE":        "the unused code's terms",
		"a folder/unused/unused.go":      "package unused",
		"bare/go.mod":                    "module lib.example/bare",
		"bare/NOTICE":                    "a notice is no licence",
		"bare/license.go":                "package bare",
	} {
		files[name] = &fstest.MapFile{Data: []byte(text + "\n")}
	}
	s.must(os.CopyFS(s.dir, files))
	script, _ := filepath.Abs("../packaging/notices.sh")

	ofGo, ofModules, _ := strings.Cut(s.run("GOOS=linux %q .", script), "======== lib.example/a v1.0.0: ")
	const want = "License.md\n\nthe module's terms\n\n" +
		"======== lib.example/a v1.0.0: NOTICE\n\nthe module's notice\n\n" +
		"======== lib.example/a v1.0.0: borrowed/COPYING\n\nthe borrowed code's terms"
	if !strings.Contains(ofGo, "The Go Authors") || strings.Contains(ofGo, "the app's") || ofModules != want {
		t.Errorf("the notices are\n%s%s\nwant Go's, and then\n%s", ofGo, ofModules, want)
	}
	s.refuse(1, "lib.example/bare v1.0.0 has no licence file", fmt.Sprintf("GOOS=windows %q .", script))
	s.refuse(1, "missing", fmt.Sprintf("%q ./missing", script))
}
