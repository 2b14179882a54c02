package cli

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestAnOutputReplacesOnlyItsOwnKind(t *testing.T) {
	t.Chdir(t.TempDir())
	write := func(path, data string) error {
		return Output{Path: path, Kind: "note", Is: func(old []byte) bool { return bytes.HasPrefix(old, []byte("note")) }}.Write([]byte(data))
	}
	if err := errors.Join(os.WriteFile("key", []byte("secret"), 0o600), write("a", "note 1"), write("a", "note 2")); err != nil {
		t.Fatal(err)
	}
	for path, complaint := range map[string]string{"key": "not overwritten", ".": "is a folder", "absent/a": "is the drive there"} {
		if err := write(path, "note 3"); !strings.Contains(fmt.Sprint(err), complaint) {
			t.Errorf("%s: %v", path, err)
		}
	}
	if key, _ := os.ReadFile("key"); string(key) != "secret" {
		t.Errorf("the key is now %q", key)
	}
	if err := os.Symlink("a", "link"); err != nil {
		t.Skip(err)
	}
	err := write("link", "note 4")
	if linked, _ := os.ReadFile("a"); err != nil || string(linked) != "note 4" {
		t.Errorf("writing through a link gave %q, %v", linked, err)
	}
}

func TestAFileThatIsNotTextIsNamedAsTheCause(t *testing.T) {
	for data, cause := range map[string]string{`{\rtf1\ansi driftwood`: "plain text", "d\x00r\x00": "UTF-16", "\xff\xfed\x00r\x00": "cut short"} {
		if err := Blame("v2.roster", []byte(data), errors.New("cut short")); !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: %v", data, err)
		}
	}
}
