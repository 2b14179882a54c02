package main

import (
	"archive/zip"
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// unmark makes a backup as release 2.0.0 wrote it.
func unmark(path string) {
	data := dt.Must(os.ReadFile(path))
	var old bytes.Buffer
	from, to := dt.Must(zip.NewReader(bytes.NewReader(data), int64(len(data)))), zip.NewWriter(&old)
	for _, entry := range from.File {
		if entry.Name != "mark" {
			dt.Check(to.Copy(entry))
		}
	}
	dt.Check(errors.Join(to.SetComment(from.Comment), to.Close(), os.WriteFile(path, old.Bytes(), 0o600)))
}

func TestABackupReplacesOnlyOneOfTheSameDevice(t *testing.T) {
	t.Parallel()
	n, backup := dt.New(t, 1), filepath.Join(t.TempDir(), "hq.backup")
	hq, amina := user{t, n.Folder("hq")}, user{t, n.Folder("amina")}
	first, second := file(t, []byte("seven quiet herons")), file(t, []byte("eight loud geese"))
	onlyHQReplaces := func(flags ...string) {
		t.Helper()
		before := dt.Must(os.ReadFile(backup))
		contains(t, amina.run(1, "backup", "--out", backup, "--new-passphrase-file", first).remarks, "another device's backup")
		if !bytes.Equal(before, dt.Must(os.ReadFile(backup))) || len(dt.Must(os.ReadDir(filepath.Dir(backup)))) != 1 {
			t.Fatal("the refused backup has changed the folder")
		}
		hq.run(0, append([]string{"backup", "--out", backup}, flags...)...)
	}
	hq.run(0, "backup", "--out", backup)
	unmark(backup)
	onlyHQReplaces("--new-passphrase-file", first)
	unmark(backup)
	onlyHQReplaces("--new-passphrase-file", first)
	hq.run(0, "passphrase", "--new-passphrase-file", second)
	onlyHQReplaces("--passphrase-file", second)
	unmark(backup)
	onlyHQReplaces("--passphrase-file", second)

	standby := user{t, t.TempDir()}
	standby.run(0, "restore", backup, "--passphrase-file", second)
	standby.run(0, "backup", "--out", backup, "--passphrase-file", second, "--new-passphrase-file", first)
	contains(t, hq.run(0, "wipe", "--yes").remarks, "unless a standby has taken over")
}

func TestARestoreWarnsOnlyOfDamageToWhatItTakes(t *testing.T) {
	t.Parallel()
	n, backup := dt.New(t, 1), filepath.Join(t.TempDir(), "hq.backup")
	user{t, n.Folder("hq")}.run(0, "backup", "--out", backup)
	for name, want := range map[string]bool{"mark": false, "mail.db": true} {
		data := dt.Must(os.ReadFile(backup))
		entries := dt.Must(zip.NewReader(bytes.NewReader(data), int64(len(data)))).File
		entry := entries[slices.IndexFunc(entries, func(e *zip.File) bool { return e.Name == name })]
		data[dt.Must(entry.DataOffset())+20] ^= 1
		remarks := user{t, t.TempDir()}.run(0, "restore", file(t, data)).remarks
		if strings.Contains(remarks, "The backup is damaged") != want {
			t.Errorf("with a flipped bit in %s, restore says %q", name, remarks)
		}
	}
}

func TestRestoreSaysHowToReadTheMailOfAWipedPhone(t *testing.T) {
	t.Parallel()
	n, backup := dt.Start(t, 1), filepath.Join(t.TempDir(), "amina.backup")
	amina, reader := user{t, n.Folder("amina")}, user{t, t.TempDir()}
	amina.run(0, "send", "amina", "Road north", "--wait", "delivered")
	amina.run(0, "backup", "--out", backup)
	advice := reader.run(0, "restore", backup).remarks
	contains(t, advice, "without connecting")
	contains(t, advice, "revoked with --wipe")
	n.StopRelays()
	for _, command := range [][]string{{"inbox"}, {"read", "amina"}, {"search", "north"}} {
		contains(t, reader.run(0, command...).out, "Road north")
	}
}
