package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/protocol/card"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestANewPhoneRecoversTheMailOfTheLostOne(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, lost, next := user{t, n.Folder("amina")}, user{t, n.Folder("bilal")}, user{t, t.TempDir()}
	backup, hers, passphrase := filepath.Join(t.TempDir(), "bilal"), filepath.Join(t.TempDir(), "amina"), file(t, []byte("seven long words that nobody would guess\n"))
	lost.run(0, "send", "amina", strings.Repeat("So its store has a bulk file. ", 2000))
	lost.run(0, "backup", "--out", backup, "--new-passphrase-file", passphrase)
	amina.run(0, "backup", "--out", hers)
	amina.run(0, "send", "bilal", "The key is under the drum")

	enroller := dt.Must(desk.Open(t.TempDir(), n.Enroller, ops.Client{Key: n.Enroller, Patience: dt.Patience}))
	request := dt.Must(card.ParseRequest(dt.Must(device.Init(next.dir, "bilal"))))
	enrolled := dt.Must(enroller.Enrol(t.Context(), n.Bundle, []*card.Request{request}, desk.Leave{Replace: true}))
	dt.Check(device.Join(next.dir, card.Pass{Card: enrolled[0].Card, Bundle: n.Bundle}.Bytes(), n.Bundle.Fingerprint()))

	contains(t, next.run(1, "recover", hers).remarks, "not the backup of a phone that had")
	next.run(1, "recover", backup, "--backup-passphrase-file", file(t, []byte("another\n")))
	contains(t, next.run(0, "recover", backup, "--backup-passphrase-file", passphrase).out, "Messages recovered: 1.")
	contains(t, next.run(0, "inbox").out, "The key is under the drum")
	if _, err := os.Stat(filepath.Join(next.dir, "mail.restoring")); err == nil {
		t.Error("the backup's store is left in the folder")
	}
}
