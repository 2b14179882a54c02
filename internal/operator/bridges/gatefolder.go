package bridges

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/gate"
)

// A GateFolder is the path of the folder in which a gate keeps its state.
type GateFolder string

// Secret is made at the first start. A damaged one is not replaced, since every bridge's path follows from it.
func (f GateFolder) Secret() (gate.Secret, error) {
	path := filepath.Join(string(f), "secret")
	kept, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		secret := gate.NewSecret()
		return secret, durable.CreateFile(path, []byte(secret.String()+"\n"), 0o600)
	} else if err != nil {
		return gate.Secret{}, err
	}
	secret, err := gate.ParseSecret(string(kept))
	if err != nil {
		err = fmt.Errorf("%s is damaged: put the end of the gate's URL back into it, or delete it and add the gate's bridges again", path)
	}
	return secret, err
}

// ShutList opens the list of entrances that the desk has shut.
func (f GateFolder) ShutList() (*ShutList, error) {
	return OpenShutList(filepath.Join(string(f), "shut"))
}

// Notebook opens the notes that desks have left.
func (f GateFolder) Notebook(shut *ShutList) (*Notebook, error) {
	return OpenNotebook(filepath.Join(string(f), "notes.json"), shut)
}

// UsageFile is for Tally.File.
func (f GateFolder) UsageFile() string { return filepath.Join(string(f), "usage.json") }
