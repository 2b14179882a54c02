// Package savefile writes files whose names come from someone else. Such a name stays a name: it cannot
// leave the folder, replace a file, hide itself or pass for another type.
package savefile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"unicode"

	"tideline.example/driftwood/internal/platform/durable"
)

// mostBytes leaves room for a number within what every file system takes.
const mostBytes = 200

// windowsDevice matches the names that open a device on Windows, whatever their extension.
var windowsDevice = regexp.MustCompile(`(?i)^(con|prn|aux|nul|conin\$|conout\$|(com|lpt)[0-9¹²³]) *(\.|$)`)

// Name makes a name safe, in the same way on every system, since a folder may be on a stick.
func Name(given string) string {
	name := strings.ToValidUTF8(given[strings.LastIndexAny(given, `/\`)+1:], "_")
	name = strings.Map(func(r rune) rune {
		const zeroWidthNonJoiner, zeroWidthJoiner = '\u200c', '\u200d' // Persian and Indic spelling needs them
		switch {
		case r == zeroWidthNonJoiner || r == zeroWidthJoiner:
			return r
		case unicode.In(r, unicode.Cc, unicode.Cf, unicode.Zl, unicode.Zp) || strings.ContainsRune(`<>:"|?*`, r):
			return '_'
		}
		return r
	}, name)
	if len(name) > mostBytes {
		extension := path.Ext(name)
		if len(extension) > mostBytes/8 {
			extension = ""
		}
		name = strings.ToValidUTF8(name[:mostBytes-len(extension)], "") + extension
	}
	name = strings.TrimRight(strings.TrimLeft(name, ". -~"), ". ")
	if windowsDevice.MatchString(name) {
		name = "_" + name
	}
	return cmp.Or(name, "attachment")
}

// Write copies contents to a new file in a folder, which it makes if need be, and returns the path once it
// is on disk. If the name is taken, a number is added. The file gets its name only when it is whole.
func Write(dir, givenName string, contents io.Reader) (string, error) {
	if err := durable.MkdirAll(dir); err != nil {
		return "", err
	}
	draft, err := os.CreateTemp(dir, ".*.part")
	if err != nil {
		return "", err
	}
	var named string
	err = durable.Fill(draft, func(file io.Writer) error {
		_, err := io.Copy(file, contents)
		return err
	})
	if err == nil {
		named, err = giveName(draft.Name(), Name(givenName))
	}
	os.Remove(draft.Name())
	if err != nil {
		return "", err
	}
	if err := durable.SyncDir(dir); err != nil {
		os.Remove(named)
		return "", err
	}
	return named, nil
}

func giveName(draft, name string) (string, error) {
	extension := path.Ext(name)
	for number, tried := 2, name; ; number++ {
		named := filepath.Join(filepath.Dir(draft), tried)
		if err := nameAnew(draft, named); !errors.Is(err, fs.ErrExist) {
			return named, err
		}
		tried = fmt.Sprintf("%s (%d)%s", strings.TrimSuffix(name, extension), number, extension)
	}
}

// nameAnew never replaces a file or follows a link. A stick has no hard links, so there an empty file
// holds the name for a moment.
func nameAnew(draft, named string) error {
	if err := os.Link(draft, named); err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	holder, err := os.OpenFile(named, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err = holder.Close(); err == nil {
		err = os.Rename(draft, named)
	}
	if err != nil {
		os.Remove(named)
	}
	return err
}
