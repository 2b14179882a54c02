package formats

import (
	"archive/zip"
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

var release = flag.String("release", "", "write the set of this version, which must be new")

// What a set holds.
const (
	filesName    = "files.zip"    // folders and files, as the story left them
	contentsName = "contents.txt" // what its devices listed then
	framesName   = "frames.txt"
	linkName     = "link.txt" // frames in shorthand, as they follow each other on one link
	proofsName   = "proofs.txt"
)

func TestWriteASet(t *testing.T) {
	if *release == "" {
		t.Skip("only with -release")
	}
	set := filepath.Join("testdata", *release)
	if _, err := os.Stat(set); err == nil {
		t.Fatalf("%s exists, and a set is never written again", set)
	}
	s := tellStory(t)
	contents := s.contents()
	var files bytes.Buffer
	archive := zip.NewWriter(&files)
	dt.Check(archive.AddFS(os.DirFS(s.dir)))
	dt.Check(archive.Close())
	dt.Check(os.MkdirAll(set, 0o755))
	for name, data := range map[string][]byte{
		filesName: files.Bytes(), contentsName: []byte(contents),
		framesName: frameVectors().text(), linkName: linkVectors().text(), proofsName: proofVectors().text(),
	} {
		dt.Check(os.WriteFile(filepath.Join(set, name), data, 0o644))
	}
}

// sets lists the folder of every release.
func sets(t *testing.T) []string {
	found := dt.Must(filepath.Glob(filepath.Join("testdata", "[0-9]*")))
	if len(found) == 0 && *release == "" {
		t.Fatal("there is no set")
	}
	return found
}

func eachSet(t *testing.T, check func(t *testing.T, set string)) {
	t.Parallel()
	for _, set := range sets(t) {
		t.Run(filepath.Base(set), func(t *testing.T) { check(t, set) })
	}
}

// eachWireSet leaves out the releases whose peers can no longer connect.
func eachWireSet(t *testing.T, check func(t *testing.T, set string)) {
	t.Parallel()
	for _, set := range slices.DeleteFunc(sets(t), hasOldMail) {
		t.Run(filepath.Base(set), func(t *testing.T) { check(t, set) })
	}
}

// hasOldMail reports whether a set is from before version 3 of the protocol and format 2 of the stores.
func hasOldMail(set string) bool {
	return slices.Contains([]string{"1.0.0", "2.0.0", "2.1.0"}, filepath.Base(set))
}

// eachSite gives check a fresh copy of each set's files.
func eachSite(t *testing.T, check func(s *site, set string)) {
	eachSet(t, func(t *testing.T, set string) { check(unpack(t, set), set) })
}

// eachNewSite leaves out the sets from before 3.0.0.
func eachNewSite(t *testing.T, check func(*site)) {
	eachWireSet(t, func(t *testing.T, set string) { check(unpack(t, set)) })
}

// eachSiteSince opens the sets from one release on, on the day after they were written.
func eachSiteSince(t *testing.T, first string, check func(*site)) {
	t.Parallel()
	for _, set := range sets(t) {
		if filepath.Base(set) >= first {
			t.Run(filepath.Base(set), func(t *testing.T) {
				s := unpack(t, set)
				s.start = nextDay
				check(s)
			})
		}
	}
}

func unpack(t *testing.T, set string) *site {
	archive := dt.Must(zip.OpenReader(filepath.Join(set, filesName)))
	defer archive.Close()
	s := newSite(t, muchLater)
	dt.Check(os.CopyFS(s.dir, archive))
	return s
}
