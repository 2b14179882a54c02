package signer

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/roster"
)

// A log is a folder with a file for every roster that the signer has signed or caught up to.
type log string

func (l log) path(version uint64) string {
	return filepath.Join(string(l), fmt.Sprintf("%012d.roster", version))
}

// fenceVersion names a file that stops a signer of 4.0.0, which takes it for the newest roster and cannot read it. That release
// would drop every later kind of line from its next roster, and say that nothing changes. A desk of 4.0.0 would publish that.
const fenceVersion = math.MaxUint64

// fence is a note that release 4.0.0 refuses with the advice to upgrade.
var fence = roster.Note{Text: []byte("driftwood-roster 5.0.0\n"), Signatures: []roster.Signature{{Name: "none"}}}

// add leaves the fence standing for as long as the newest roster has such lines.
func (l log) add(b *roster.Bundle) error {
	later := b.LaterLines()
	if later != nil {
		if err := durable.WriteFile(l.path(fenceVersion), fence.Bytes(), 0o600); err != nil {
			return err
		}
	}
	if err := durable.WriteFile(l.path(b.Roster.Version), b.Bytes(), 0o600); err != nil || later != nil {
		return err
	}
	os.Remove(l.path(fenceVersion)) // one that stays only stops an old signer
	return nil
}

// versions lists the log, oldest first.
func (l log) versions() ([]uint64, error) { return l.numbered(".roster") }

// abandonedSuffix marks a roster that a folder signed while it was behind the network. Its
// version stays spent, and nothing is built on it.
const abandonedSuffix = ".abandoned"

// abandonFor marks the rosters that do not lead to the live one, so that the keys in them can be used
// after all. It goes newest first, so that a crash leaves a log that can be caught up again.
func (l log) abandonFor(live *roster.Bundle) error {
	vain, err := l.besides(live)
	if err != nil {
		return err
	}
	for _, version := range vain {
		if err := durable.Rename(l.path(version), strings.TrimSuffix(l.path(version), ".roster")+abandonedSuffix); err != nil {
			return err
		}
	}
	return nil
}

// besides lists the versions that do not lead to the live roster, the newest first.
func (l log) besides(live *roster.Bundle) (vain []uint64, err error) {
	versions, err := l.versions()
	if err != nil {
		return nil, err
	}
	for _, version := range slices.Backward(versions) {
		b, err := l.read(version)
		if err == nil && b.Sum() == live.Sum() {
			break
		}
		if version < live.Roster.Version && (err != nil || !signedInVain(b.Roster, live.Roster)) {
			break // a file that cannot be read must not stop a catch-up
		}
		vain = append(vain, version)
	}
	return vain, nil
}

// signedInVain reports whether a roster with a lower version is no forerunner of the live one.
// Without a lineage the date must say so too, since 1.0.0 listed no former keys. A lineage
// leaves out renewals, so there the date alone tells.
func signedInVain(r, live *roster.Roster) bool {
	if follows, known := live.Follows(r); known {
		return !follows || r.LastChange().Version != r.Version && r.Issued.After(live.Issued)
	}
	return !r.Issued.Before(live.Issued) && len(live.Undoes(r)) > 0
}

// before returns up to n rosters below a version, oldest first. One bad file must not stop a renewal.
func (l log) before(version uint64, n int) (rosters []*roster.Roster) {
	versions, _ := l.versions()
	below, _ := slices.BinarySearch(versions, version)
	for _, earlier := range versions[max(below-n, 0):below] {
		if b, err := l.read(earlier); err == nil {
			rosters = append(rosters, b.Roster)
		}
	}
	return rosters
}

// lastAbandoned is zero if no version was.
func (l log) lastAbandoned() (uint64, error) {
	versions, err := l.numbered(abandonedSuffix)
	return slices.Max(append(versions, 0)), err
}

func (l log) numbered(suffix string) ([]uint64, error) {
	entries, err := os.ReadDir(string(l))
	if err != nil {
		return nil, fmt.Errorf("the signer's log cannot be read, so restore it from a backup: %w", err)
	}
	var versions []uint64
	for _, entry := range entries {
		number, isRoster := strings.CutSuffix(entry.Name(), suffix)
		if version, err := strconv.ParseUint(number, 10, 64); isRoster && err == nil && version != fenceVersion {
			versions = append(versions, version)
		}
	}
	slices.Sort(versions)
	return versions, nil
}

func (l log) newest() (*roster.Bundle, error) {
	versions, err := l.versions()
	if err != nil || len(versions) == 0 {
		return nil, err
	}
	return l.read(versions[len(versions)-1])
}

func (l log) read(version uint64) (*roster.Bundle, error) {
	b, err := cli.ReadRoster(l.path(version))
	if err == nil && b.Roster.Version != version { // or the signer would count on from the wrong one
		err = fmt.Errorf("%s holds version %d", l.path(version), b.Roster.Version)
	}
	if err != nil {
		return nil, fmt.Errorf("%w\nPut the published file of version %d in its place", err, version)
	}
	return b, nil
}

// lastListed returns, for those of the keys that the log has ever held, the newest such version.
// It searches the text, because verifying years of rosters would slow a burn.
func (l log) lastListed(keys []roster.Key) (map[roster.Key]uint64, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	wanted := make(map[string]roster.Key)
	for _, key := range keys {
		wanted[key.String()] = key
	}
	found := make(map[roster.Key]uint64)
	return found, l.eachFile(func(version uint64, file []byte) {
		for word := range bytes.FieldsFuncSeq(file, func(r rune) bool { return r <= ' ' || r == ',' }) {
			if key, ok := wanted[string(word)]; ok {
				found[key] = version
			}
		}
	})
}

// enrollers returns every enroller in the log, as far as that can be read. It too searches the text.
func (l log) enrollers() (keys []roster.Key) {
	seen := make(map[string]bool)
	l.eachFile(func(_ uint64, file []byte) {
		for line := range bytes.Lines(file) {
			value, listed := bytes.CutPrefix(bytes.TrimPrefix(line, []byte("retired-")), []byte("enroller "))
			if !listed || seen[string(value)] {
				continue
			}
			seen[string(value)] = true
			if key, err := roster.ParseKey(string(value)); err == nil {
				keys = append(keys, key)
			}
		}
	})
	return keys
}

// eachFile passes over a file that cannot be read, which must not stop a burn. The next roster lists its keys too.
func (l log) eachFile(visit func(version uint64, file []byte)) error {
	if l == "" {
		return nil
	}
	versions, err := l.versions()
	if err != nil {
		return err
	}
	for _, version := range versions {
		if file, err := os.ReadFile(l.path(version)); err == nil {
			visit(version, file)
		}
	}
	return nil
}
