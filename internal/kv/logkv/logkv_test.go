package logkv

import (
	"testing"

	"tideline.example/driftwood/internal/kv"
	"tideline.example/driftwood/internal/kv/kvtest"
)

func TestAgreesWithAMap(t *testing.T) {
	dir := t.TempDir()
	kvtest.AgreesWithAMap(t, func() kv.Backend {
		db, err := Open(dir)
		kvtest.Must(t, err)
		return db
	})
}
