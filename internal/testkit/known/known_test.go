package known

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestOnlyAFailureForTheStatedReasonIsExpected(t *testing.T) {
	for _, c := range []struct {
		name, output, reason string
		failed, expected     bool
	}{
		{"the stated reason", "x_test.go:9: 3 letters were lost", `\d letters were lost`, true, true},
		{"a pass", "0 letters were lost", "letters were lost", false, false},
		{"another reason", "x_test.go:4: no such file", "letters were lost", true, false},
		{"no reason", "x_test.go:4: no such file", "", true, false},
		{"a race beside it", "WARNING: DATA RACE\nletters were lost", "letters were lost", true, false},
	} {
		if err := judge(c.output, c.failed, c.reason); (err == nil) != c.expected {
			t.Errorf("%s: got %v", c.name, err)
		}
	}
}

func TestAMarkedTestRunsAloneAndItsFailureIsSeen(t *testing.T) {
	const failure = "a failure on purpose"
	if os.Getenv(showVariable) != "" {
		t.Fatal(failure)
	}
	output, failed, err := runAlone(t, t.Name())
	if err != nil || !failed || !strings.Contains(output, failure) {
		t.Fatalf("failed %v, error %v, output %q", failed, err, output)
	}
}

func TestTheManualListsExactlyTheMarkedBugs(t *testing.T) {
	project := os.DirFS("../../..")
	page, err := fs.ReadFile(project, "docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	listed := map[string]bool{}
	for _, line := range regexp.MustCompile(`(?m)^- \*\*(.+?)\.\*\*`).FindAllStringSubmatch(string(page), -1) {
		listed[line[1]] = true
	}

	mark := regexp.MustCompile(`known\.Bug\(t,\s*"([^"]+)"`)
	marked := map[string]bool{}
	err = fs.WalkDir(project, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(project, path)
		for _, call := range mark.FindAllStringSubmatch(string(source), -1) {
			marked[call[1]] = true
			if !listed[call[1]] {
				t.Errorf("%s marks %q, which docs/known-issues.md lacks", path, call[1])
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for issue := range listed {
		if !marked[issue] {
			t.Errorf("no test shows the known issue %q", issue)
		}
	}
}
