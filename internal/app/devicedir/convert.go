package devicedir

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/index"
	"tideline.example/driftwood/internal/endpoint/legacy"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/boltfile"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/trust"
)

// The first release wrote the same files in plain text. Each is converted by itself, and every step
// can be repeated. Plain files are believed only while the key record says that this is under way.
const (
	sealedSuffix = ".sealed" // a converted file, before it takes the plain one's place
	plainSuffix  = ".plain"  // a plain file that has made way, until it is shredded
	sentDir      = "sent"    // the chat page's copies
)

func (f Folder) isFirstRelease() (bool, error) {
	data, err := os.ReadFile(f.path(identityFile))
	_, notPlain := card.ParseIdentity(data)
	return err == nil && notPlain == nil, unlessAbsent(err)
}

// convertAgain is for the first release's files that were put back over their converted selves. A secret
// must not come to vouch for plain files, which anyone could have put there.
func (h *held) convertAgain() error {
	if h.record.Protection != Unprotected {
		return fmt.Errorf("%s has the files of release 1.0.0, beside the key of an earlier upgrade. If you put them back yourself, delete %s and %s, and they are upgraded again",
			h.Dir, h.path(keyFile), h.path(keyFile+spareSuffix))
	}
	return h.makeKey(true)
}

func (h *held) convert() error {
	// The mail goes first. If there is no room for that, the first release can still use the folder.
	for _, step := range []func() error{
		func() error { return h.replace(mailFile, boltfile.Is, h.convertMail) },
		h.convertTrust,
		func() error { return h.replace(cardFile, h.isPlain, h.convertFile) },
		func() error { return h.replace(identityFile, h.isPlain, h.convertFile) },
		h.shredLeftovers,
	} {
		if err := step(); durable.Full(err) || durable.ReadOnly(err) {
			return fmt.Errorf("%s must be encrypted before this version can use it, which needs a disk that takes writes, with room for a second copy of its mail, which with its index may be five times as large: %w", h.Dir, err)
		} else if err != nil {
			return adviseOnMail(err)
		}
	}
	h.tellOfUpgrade()
	done := *h.record
	done.Converting = false
	return h.saveKey(&done)
}

// replace has build make a sealed file from a plain one, and then shreds that.
func (h *held) replace(name string, isPlain func(path string) (bool, error), build func(from, to string) error) error {
	disk, path := h.disk(), h.path(name)
	there, err := h.exists(name)
	if err == nil && !there {
		err = unlessAbsent(disk.Rename(path+plainSuffix, path))
	}
	if err != nil {
		return err
	}
	if plain, err := isPlain(path); err != nil {
		return err
	} else if plain {
		if err := build(path, path+sealedSuffix); err != nil {
			return err
		}
		if err := disk.Rename(path, path+plainSuffix); err != nil {
			return err
		}
		if err := disk.Rename(path+sealedSuffix, path); err != nil {
			return err
		}
	}
	return durable.Shred(disk, path+plainSuffix)
}

func (h *held) isPlain(path string) (bool, error) {
	data, err := os.ReadFile(path)
	_, notSealed := h.unseal(filepath.Base(path), data)
	return err == nil && notSealed != nil, unlessAbsent(err)
}

func (h *held) convertFile(from, to string) error {
	data, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return durable.Put(h.disk(), to, h.seal(filepath.Base(from), data))
}

func (h *held) convertMail(from, to string) error {
	// An earlier try may have left a log, and large values whose room this one needs.
	if err := h.removeStores(); err != nil {
		return err
	}
	err := sqlitekv.Create(to, h.mailOptions(), func(mail *sqlitekv.DB) error {
		losses, err := boltfile.Copy(from, upgrading{mail})
		if err != nil {
			return fmt.Errorf("%s: %w", from, err)
		}
		if losses.Keys != nil || losses.Unnamed {
			mail.NoteLost(losses.Keys, losses.Unnamed)
		}
		if losses.Unnamed || slices.ContainsFunc(losses.Keys, func(key []byte) bool { return !rows.Expendable(key) }) {
			err = markRewound(mail, rows.Salvaged)
		}
		if err != nil {
			return err
		}
		if err := markRewound(mail, rows.Converted); err != nil {
			return err
		}
		if err := h.copySent(mail); err != nil {
			return err
		}
		// The first start must find nothing left to convert or to build, since there is then no way back.
		if err := h.upgradeFirstStore(mail); err != nil {
			return err
		}
		err = withStore(mail, func(store host.Store) {
			index.New(&env.Env{Store: store}, rows.LoadCounts(store), index.Hooks{}).Build(false)
		})
		const forNewMail = 512 << 10
		if err == nil && mail.Room() < forNewMail {
			return syscall.ENOSPC
		}
		return err
	})
	if err != nil {
		h.emptyDir(bulkDir, h.disk().Remove)
		return err
	}
	return h.disk().Remove(to + sqlitekv.LogSuffix)
}

// upgrading gives the first release's rows their present form.
type upgrading struct{ kv.Backend }

func (u upgrading) Commit(writes []kv.Write) error {
	var upgraded []kv.Write
	for _, w := range writes {
		legacy.UpgradeRow(w.Key, w.Value, time.Now(), func(key, value []byte) { upgraded = append(upgraded, kv.Write{Key: key, Value: value}) })
	}
	return u.Backend.Commit(upgraded)
}

// copySent reads files that are named by a message's id, in hexadecimal twice over.
func (h *held) copySent(mail kv.Backend) error {
	entries, err := os.ReadDir(h.path(sentDir))
	if unlessAbsent(err) != nil {
		return err
	}
	var batch []kv.Write
	size := 0
	for _, entry := range entries {
		written, _ := hex.DecodeString(entry.Name())
		id, _ := hex.DecodeString(string(written))
		if len(id) != len(proof.MessageID{}) {
			continue
		}
		body, err := os.ReadFile(filepath.Join(h.path(sentDir), entry.Name()))
		if err != nil {
			return err
		}
		if len(body) > 0 {
			batch, size = append(batch, kv.Write{Key: rows.CopyKey(proof.MessageID(id)), Value: body}), size+len(body)
		}
		if size > 1<<20 {
			if err := mail.Commit(batch); err != nil {
				return err
			}
			batch, size = nil, 0
		}
	}
	return mail.Commit(batch)
}

func (h *held) convertTrust() error {
	vault := h.vault()
	value, err := vault.file.Load()
	if err != nil {
		return h.lost(trustFile, err)
	} else if value == nil {
		return nil
	}
	if _, notSealed := h.unseal(trustFile, value); notSealed != nil {
		if err := vault.Save(value); err != nil {
			return err
		}
	}
	// A copy may end with the rest of a longer, plain value. Loading makes a missing one anew.
	for _, name := range []string{trustFile, trustFile + spareSuffix} {
		if err := durable.Shred(h.disk(), h.path(name)); err != nil {
			return err
		}
		if _, err := trust.OpenFileOn(h.disk(), h.path(trustFile)).Load(); err != nil {
			return err
		}
		if written, _ := h.exists(name); !written {
			return fmt.Errorf("%s could not be written again", h.path(name))
		}
	}
	return nil
}

// shredLeftovers removes the chat page's copies, and the drafts that a crash of the first release left.
func (f Folder) shredLeftovers() error {
	shred := func(path string) error { return durable.Shred(f.disk(), path) }
	entries, err := os.ReadDir(f.Dir)
	for _, entry := range entries {
		for _, prefix := range []string{"." + identityFile + ".", "." + cardFile + ".", "." + trustFile + ".", mailFile + ".new-"} {
			if strings.HasPrefix(entry.Name(), prefix) {
				err = errors.Join(err, shred(f.path(entry.Name())))
			}
		}
	}
	return errors.Join(err, f.emptyDir(sentDir, shred))
}

// emptyDir takes the files out of a directory of the folder, and then removes it. A mount point stays, with its lost+found.
func (f Folder) emptyDir(name string, remove func(path string) error) error {
	if !f.has(name) {
		return nil
	}
	entries, err := os.ReadDir(f.path(name))
	err = unlessAbsent(err) // another program may be wiping too
	for _, entry := range entries {
		if entry.Name() != "lost+found" {
			err = errors.Join(err, unlessAbsent(remove(filepath.Join(f.path(name), entry.Name()))))
		}
	}
	if err != nil {
		return err
	}
	if err = f.disk().Remove(f.path(name)); errors.Is(err, syscall.EBUSY) {
		return f.disk().SyncDir(f.path(name))
	}
	return errors.Join(unlessAbsent(err), f.disk().SyncDir(f.Dir))
}
