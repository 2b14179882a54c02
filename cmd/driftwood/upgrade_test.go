package main

import (
	"archive/zip"
	"io/fs"
	"os"
	"strings"
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestWhicheverCommandUpgradesAFolderSaysSoOnce(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"1.0.0", "2.0.0", "2.1.0"} {
		samples := dt.Must(zip.OpenReader("../../internal/testkit/formats/testdata/" + release + "/files.zip"))
		defer samples.Close()
		for _, command := range [][]string{{"status"}, {"inbox"}, {"upgrade"}, {"passphrase", "--none"}, {"init", "--name", "amina"}} {
			amina := user{t, t.TempDir()}
			dt.Check(os.CopyFS(amina.dir, dt.Must(fs.Sub(samples, "amina"))))
			first := amina.command(command...)
			first.Dir = t.TempDir()
			said, _ := first.CombinedOutput() // a command that then fails must say it too
			remarks := string(said) + amina.run(0, "outbox").remarks
			if strings.Count(remarks, "Earlier releases can no longer open it") != 1 {
				t.Errorf("%q and then outbox, on a folder of %s, say: %s", command, release, remarks)
			}
		}
	}
}
