// Package known marks the tests of open bugs as expected to fail.
//
// Such a test asserts the right behaviour, is named TestKnown..., and starts with Bug:
//
//	func TestKnownASlowLinkGetsTheRoster(t *testing.T) {
//		known.Bug(t, "A slow link misses the minute", "has no roster after")
//		...
//	}
//
// To fix the bug, remove that call and its line in docs/known-issues.md, and rename the
// test.
package known

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// showVariable, when set, lets marked tests run and fail like any other.
const showVariable = "SHOW_KNOWN_BUGS"

// Bug runs the calling test in a process of its own, and requires it to fail with output that
// matches the pattern reason. The test then counts as skipped. docs/known-issues.md lists the
// bug, in a line that starts "- **issue.**".
func Bug(t *testing.T, issue, reason string) {
	t.Helper()
	if os.Getenv(showVariable) != "" {
		return
	}
	if !strings.HasPrefix(t.Name(), "TestKnown") || strings.Contains(t.Name(), "/") {
		t.Fatal("only a whole test whose name starts with TestKnown can be expected to fail")
	}
	output, failed, err := runAlone(t, t.Name())
	if err != nil {
		t.Fatal(err)
	}
	if !failed && strings.Contains(output, "--- SKIP: "+t.Name()+" ") {
		t.Skip(output)
	}
	if err := judge(output, failed, reason); err != nil {
		t.Fatalf("%s: %v\n%s", issue, err, output)
	}
	t.Skipf("known issue: %s (%s=1 shows it)", issue, showVariable)
}

func runAlone(t *testing.T, name string) (output string, failed bool, err error) {
	program, err := os.Executable()
	if err != nil {
		return "", false, err
	}
	child := exec.CommandContext(t.Context(), program, "-test.run=^"+name+"$", "-test.v", "-test.timeout=1h") // as long as the suite has under the race detector
	child.Env = append(os.Environ(), showVariable+"=1")
	said, err := child.CombinedOutput()
	if _, exited := err.(*exec.ExitError); exited {
		return string(said), true, nil
	}
	return string(said), false, err
}

func judge(output string, failed bool, reason string) error {
	matches, err := regexp.MatchString(reason, output)
	switch {
	case err != nil:
		return err
	case !failed:
		return fmt.Errorf("the test passes: if the bug is fixed, take away its mark and its line in docs/known-issues.md")
	case strings.Contains(output, "WARNING: DATA RACE"):
		return fmt.Errorf("the test has a data race")
	case reason == "" || !matches:
		return fmt.Errorf("the test fails, but not with %q", reason)
	}
	return nil
}
