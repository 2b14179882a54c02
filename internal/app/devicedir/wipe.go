package devicedir

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv/boltfile"
	"tideline.example/driftwood/internal/platform/kv/sparekv"
)

// wipingFile is there from the start of a wipe to its end, so that the next program finishes it.
const wipingFile = "wiping"

// ErrWiped reports a device that has erased itself.
var ErrWiped = errors.New("this device has been wiped")

// ErrNothingToWipe follows the name of a folder that has no device.
var ErrNothingToWipe = errors.New("holds no device, so nothing was wiped: check --dir")

// Wipe destroys the folder's key, and with it all else, and then removes the device's files. It
// needs no secret, and does not wait for a program that has the folder open: that stops at its next
// write. No failure keeps it from trying the other files.
func (f Folder) Wipe() error {
	if !f.has(identityFile) && !f.has(keyFile+spareSuffix) && !f.has(mailFile) && !f.has(wipingFile) {
		return fmt.Errorf("%s %w", f.Dir, ErrNothingToWipe)
	}
	return f.wipe()
}

// FinishWipe waits for a program that had the folder open, and removes what that has written since Wipe.
func (f Folder) FinishWipe(ctx context.Context) error {
	for {
		lock, err := durable.Lock(f.Dir)
		if err == nil {
			return errors.Join(f.wipe(), lock.Close())
		}
		if !errors.Is(err, ErrInUse) {
			return err
		}
		select {
		case <-ctx.Done():
			durable.Put(f.disk(), f.path(wipingFile), nil) // so that the wipe can be repeated
			return fmt.Errorf("%s: %w, and still has the keys and some mail in its memory: stop that program, and wipe again", f.Dir, ErrInUse)
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func (f Folder) destroyKeys() (err error) {
	disk := f.disk()
	if durable.Put(disk, f.path(wipingFile), nil) == nil { // a full disk must not stop the rest
		disk.SyncDir(f.Dir)
	}
	// A store of the first release is plain text. Renamed, it is known as that even when half shredded.
	if plain, unknown := boltfile.Is(f.path(mailFile)); plain || unknown != nil {
		err = unlessAbsent(disk.Rename(f.path(mailFile), f.path(mailFile+plainSuffix)))
	}
	for _, name := range []string{keyFile, keyFile + spareSuffix, identityFile, identityFile + spareSuffix, cardFile, cardFile + spareSuffix,
		trustFile, trustFile + spareSuffix, dealFile, dealFile + spareSuffix} {
		for _, suffix := range []string{"", draftSuffix, plainSuffix, sealedSuffix, replacedSuffix} {
			err = errors.Join(err, unlessAbsent(durable.Shred(disk, f.path(name+suffix)))) // another program may be wiping too
		}
	}
	return err
}

func (f Folder) wipe() error {
	disk := f.disk()
	err := errors.Join(f.destroyKeys(), unlessAbsent(durable.Shred(disk, f.path(mailFile+plainSuffix))), unlessAbsent(f.shredLeftovers()))
	for _, name := range []string{mailFile, addressFile, addressFile + draftSuffix} {
		err = errors.Join(err, unlessAbsent(disk.Remove(f.path(name))))
	}
	if err = errors.Join(err, f.dropRestoring(), f.removeStores(), sparekv.Destroy(disk, f.path(secretsFile))); err != nil {
		return err
	}
	return errors.Join(unlessAbsent(disk.Remove(f.path(wipingFile))), disk.SyncDir(f.Dir))
}
