package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/zalando/go-keyring"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAPassphraseLocksTheFolder(t *testing.T) {
	t.Parallel()
	amina := user{t, dt.Start(t, 1).Folder("amina")}
	first, second := file(t, []byte("\ufeffseven quiet herons\r\n")), file(t, []byte("eight loud geese"))
	amina.run(0, "send", "amina", "Road north is open", "--wait", "delivered")
	contains(t, amina.run(0, "status").out, "unprotected")
	amina.run(0, "passphrase", "--new-passphrase-file", first)

	contains(t, amina.run(2, "inbox").remarks, "--passphrase-file")
	contains(t, amina.run(1, "inbox", "--passphrase-file", second).remarks, "wrong")
	amina.run(1, "passphrase", "--passphrase-file", second, "--none")
	contains(t, amina.run(0, "inbox", "--passphrase-file", first).out, "Road north")

	daemon := amina.start("run", "--passphrase-file", first)
	daemon.await("running")
	expect(t, amina.run(0, "status", "--json").column("protection"), "passphrase")
	amina.run(1, "status", "--passphrase-file", second)
	amina.run(2, "passphrase", "--new-passphrase-file", second)
	amina.run(0, "passphrase", "--passphrase-file", first, "--new-passphrase-file", second)
	daemon.interrupt()
	amina.run(1, "inbox", "--passphrase-file", first)
	contains(t, amina.run(0, "inbox", "--passphrase-file", second).out, "Road north")
}

func TestTheKeyStoreUnlocksTheFolder(t *testing.T) {
	keyring.MockInit()
	dir := dt.New(t, 1).Folder("amina")
	dt.Check((&passphraseCommand{folder: folder{Dir: dir}, KeyStore: true}).Run(t.Context()))
	if device.CheckSecret(dir, device.Secret{}) == nil {
		t.Error("the folder opens without a key")
	}
	dt.Check(device.CheckSecret(dir, dt.Must((&folder{Dir: dir}).ownSecret(dir))))
	lock := dt.Must(device.LockOf(dir))
	dt.Check((&passphraseCommand{folder: folder{Dir: dir}, None: true}).Run(t.Context()))
	if _, err := keyFromStore(lock); err == nil {
		t.Error("the key store still has the old key")
	}
}

func TestWipeStopsTheDaemonAndLeavesNoFile(t *testing.T) {
	t.Parallel()
	amina := user{t, dt.Start(t, 1).Folder("amina")}
	passphrase := file(t, []byte("seven quiet herons"))
	amina.run(0, "passphrase", "--new-passphrase-file", passphrase)
	daemon := amina.start("run", "--passphrase-file", passphrase)
	daemon.await("running")
	amina.feed(bytes.Repeat([]byte("photo"), 20_000), 0, "send", "amina", "--wait", "delivered")
	dt.Check(os.WriteFile(filepath.Join(amina.dir, "notes.txt"), nil, 0o600))
	amina.run(1, "wipe")
	amina.run(0, "wipe", "--yes")
	daemon.await("has been wiped")
	daemon.Wait()
	var left string
	for _, entry := range dt.Must(os.ReadDir(amina.dir)) {
		left += entry.Name() + " "
	}
	expect(t, left, "local lock notes.txt ")
	contains(t, amina.run(1, "inbox", "--passphrase-file", passphrase).remarks, "no device has joined")
	contains(t, amina.run(1, "wipe", "--yes").remarks, "holds no device")
}

func TestDeleteFromTheOutboxAndByName(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina := user{t, n.Folder("amina")}
	n.Absent("bilal")
	amina.run(0, "send", "amina", "one", "--wait", "delivered", "--id", "first")
	amina.run(0, "send", "bilal", "two")
	amina.run(0, "send", "amina", "three", "--wait", "delivered", "--expires-in", "7d")
	amina.run(2, "send", "amina", "four", "--expires-in", "0s")
	amina.run(0, "delete", "--outbox", "--through", "2")
	expect(t, amina.run(0, "outbox", "--json").column("pos"), "2 3")
	amina.run(0, "outbox").has(t, "bilal: erased here")
	amina.run(1, "outbox", "--body", "2")
	expect(t, amina.run(0, "send", "amina", "one", "--id", "first", "--json").column("state"), "delivered")
	inbox := amina.run(0, "inbox", "--json")
	expect(t, inbox.column("body"), "one three")
	contains(t, inbox.column("expires"), "<nil> 2")
	amina.run(0, "delete", "--with", "Amina")
	expect(t, amina.run(0, "inbox").out+amina.run(0, "outbox", "--json").column("pos"), "2")
}

func TestBackupAndRestore(t *testing.T) {
	t.Parallel()
	hq, standby := user{t, dt.Start(t, 1).Folder("hq")}, user{t, t.TempDir()}
	passphrase, backup := file(t, []byte("seven quiet herons")), filepath.Join(t.TempDir(), "hq.backup")
	daemon := hq.start("run")
	daemon.await("running")
	hq.run(0, "send", "hq", "Road north is open", "--wait", "delivered")
	contains(t, hq.run(1, "backup", "--out", passphrase).remarks, "not overwritten")
	contains(t, hq.run(0, "backup", "--out", backup).remarks, "no passphrase")
	hq.run(0, "backup", "--out", backup, "--new-passphrase-file", passphrase)
	daemon.interrupt()

	whole := dt.Must(os.ReadFile(backup))
	contains(t, standby.run(1, "restore", file(t, whole[:len(whole)/2])).remarks, "cut short")
	standby.run(2, "restore", backup)
	contains(t, hq.run(1, "restore", backup, "--passphrase-file", passphrase).remarks, "already holds a device")
	standby.run(0, "restore", backup, "--passphrase-file", passphrase)
	contains(t, standby.run(0, "inbox", "--passphrase-file", passphrase).out, "Road north")
}

func TestAFolderThatCannotHoldASocketIsShared(t *testing.T) {
	cache := dt.Must(os.MkdirTemp("", "cache")) // a socket's path must be short
	defer os.RemoveAll(cache)
	for _, name := range []string{"XDG_CACHE_HOME", "HOME", "LocalAppData"} {
		t.Setenv(name, cache)
	}
	amina := user{t, dt.Start(t, 1).Folder("amina")}
	dt.Check(os.WriteFile(filepath.Join(amina.dir, "local"), nil, 0o600))
	daemon := amina.start("run")
	contains(t, daemon.await("running"), cache)
	amina.run(0, "send", "amina", "From the stick", "--wait", "delivered")
	daemon.interrupt()
	contains(t, amina.run(0, "inbox").out, "From the stick")
}

func TestDeleteSaysWhatItHasToKeep(t *testing.T) {
	t.Parallel()
	amina := user{t, dt.New(t, 1).Folder("amina")}
	amina.run(0, "send", "bilal", "The safe house is at the mill", "--wait", "queued", "--timeout", "100ms")
	for _, which := range [][]string{{"--with", "bilal"}, {"--outbox", "--through", "9"}, {"--outbox", "1", "2"}} {
		contains(t, amina.run(1, append([]string{"delete"}, which...)...).remarks, "cancel it first: [1]")
	}
	amina.run(0, "cancel", "1")
	amina.run(0, "delete", "--with", "bilal")
	expect(t, amina.run(0, "outbox").out, "")
}
