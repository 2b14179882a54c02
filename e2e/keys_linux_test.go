package e2e

import (
	"os"
	"path/filepath"
	"sync"

	"tideline.example/driftwood/internal/platform/keyfile"
)

var passphrase = keyfile.Passphrase{Text: "a rehearsal's passphrase", WorkFactor: 2}

// madeKeys has a keyFolder for each folder of programs.
var madeKeys sync.Map

type keyFolder struct {
	sync.Mutex
	path string // once it is made
}

// copyKeys gives the site successors, a root and an enroller. Each use of a key file costs a second
// of scrypt, so the programs make them once, and they are locked again with less. The runbooks'
// test pays in full.
func (s *site) copyKeys(programs string) {
	programs, err := filepath.EvalSymlinks(programs)
	s.must(err)
	entry, _ := madeKeys.LoadOrStore(programs, new(keyFolder))
	made := entry.(*keyFolder)
	made.Lock()
	defer made.Unlock()
	if made.path != "" {
		s.run("cp -a %q/. .", made.path)
		return
	}

	s.write("passphrase", passphrase.Text+"\n")
	var successors string
	for _, name := range []string{"s1.key", "s2.key", "s3.key"} {
		successors += " --successor " + s.run("driftwood-root keygen --out %s"+unlocked, name)
		s.lockCheaply(name, keyfile.Successor)
	}
	noRecovery := s.run("driftwood-root init --help | grep -o -- --no-recovery | sort -u || true") // which releases before 2.1.0 lack
	s.run("driftwood-root init --dir root --network tideline %s%s >fingerprint"+unlocked, noRecovery, successors)
	s.lockCheaply("root/root.key", keyfile.Root)
	s.run("driftwood-ops enroller --dir desk >enroller" + unlocked)
	s.lockCheaply("desk/enroller.key", keyfile.Enroller)
	made.path = s.run(`kept=$(mktemp -dp %q); cp -a . "$kept"; echo "$kept"`, scratch)
}

func (s *site) lockCheaply(name string, kind keyfile.Kind) {
	path := filepath.Join(s.dir, name)
	key, err := keyfile.Load(path, kind, passphrase)
	s.must(err)
	s.must(os.Remove(path))
	s.must(keyfile.Create(path, kind, key, passphrase))
}
