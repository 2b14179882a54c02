package trust

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/protocol/host"
)

// ErrDamaged reports a vault that cannot be read. Starting again from whatever roster is at
// hand could be a rollback, so that is left to a person.
var ErrDamaged = errors.New("the stored roster is damaged")

// OpenFile returns the vault in the files path and path+".copy". The caller must be their only
// user, even to Load.
func OpenFile(path string) host.Vault { return OpenFileOn(durable.System{}, path) }

// OpenFileOn is OpenFile on a given disk.
func OpenFileOn(disk durable.Disk, path string) host.Vault { return vaultOn(osDisk{disk}, path) }

// ReadFile is OpenFile for files that must stay as they are, even if one needs mending.
func ReadFile(path string) host.Vault { return vaultOn(untouchedDisk{}, path) }

// FilesAreGone reports whether neither of a vault's files exists.
func FilesAreGone(path string) bool {
	_, first := os.Stat(path)
	_, second := os.Stat(path + copySuffix)
	return errors.Is(first, fs.ErrNotExist) && errors.Is(second, fs.ErrNotExist)
}

const copySuffix = ".copy"

func vaultOn(disk disk, path string) host.Vault {
	return &fileVault{disk: disk, paths: [2]string{path, path + copySuffix}}
}

// A fileVault keeps two checksummed copies and overwrites them in place, one after the other.
// Room is reserved at their ends, so a full disk does not stop a roster.
//
// Neither Save nor Load returns before both copies are on disk and equal. So a value that was
// acted on is in both, and whichever survives a torn write or later damage is no rollback.
type fileVault struct {
	disk  disk
	paths [2]string

	loaded   bool
	sequence uint64
	sizes    [2]int // zero for a missing file
	first    int    // the copy to write first: the other is known to be good
}

// A disk's methods return once their effect is durable.
type disk interface {
	read(path string) ([]byte, error)
	create(path string, data []byte) error // whole or not at all
	overwrite(path string, data []byte) error
}

// A copy is the header, a sequence number, the value's length, the value, a hash of all that,
// and the reserve.
const (
	vaultHeader = "driftwood-vault 1\n"
	vaultPrefix = len(vaultHeader) + 8 + 4
	reserve     = 16 << 10 // beyond room for the value to double
)

func sealCopy(sequence uint64, value []byte) []byte {
	data := binary.BigEndian.AppendUint64([]byte(vaultHeader), sequence)
	data = append(binary.BigEndian.AppendUint32(data, uint32(len(value))), value...)
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}

// openCopy returns a sequence number of zero for anything but a good copy.
func openCopy(data []byte) (sequence uint64, value []byte) {
	if len(data) < vaultPrefix {
		return 0, nil
	}
	sequence = binary.BigEndian.Uint64(data[len(vaultHeader):])
	length := binary.BigEndian.Uint32(data[vaultPrefix-4:])
	if uint64(length) > uint64(len(data)-vaultPrefix) {
		return 0, nil
	}
	value = data[vaultPrefix:][:length]
	if !bytes.HasPrefix(data, sealCopy(sequence, value)) {
		return 0, nil
	}
	return sequence, value
}

func (v *fileVault) Load() ([]byte, error) {
	var sequences [2]uint64
	var values [2][]byte
	var unread error
	missing := 0
	for i, path := range v.paths {
		data, err := v.disk.read(path)
		if errors.Is(err, fs.ErrNotExist) {
			missing++
		} else if err != nil {
			unread, data = err, nil
		}
		v.sizes[i] = len(data)
		sequences[i], values[i] = openCopy(data)
	}
	good := 0
	if sequences[1] > sequences[0] {
		good = 1
	}
	if sequences[good] == 0 && unread != nil {
		return nil, unread // which may pass, so it is not damage
	}
	if sequences[good] == 0 && missing < 2 {
		return nil, fmt.Errorf("%w, in both %s and %s", ErrDamaged, v.paths[0], v.paths[1])
	}
	v.sequence, v.first = sequences[good], 1-good
	if sequences[0] != sequences[1] {
		// A copy that is unreadable or damaged can lead nobody back, so the sound one serves alone.
		err := v.write(v.first, sealCopy(v.sequence, values[good]))
		if err != nil && sequences[v.first] != 0 && !durable.ReadOnly(err) {
			return nil, fmt.Errorf("repairing the stored roster: %w", err)
		}
	}
	v.loaded = true
	return values[good], nil
}

func (v *fileVault) Save(value []byte) error {
	if !v.loaded {
		if _, err := v.Load(); err != nil {
			return err
		}
	}
	v.sequence++
	data := sealCopy(v.sequence, value)
	for range v.paths {
		if err := v.write(v.first, data); err != nil {
			return err
		}
		v.first = 1 - v.first
	}
	return nil
}

func (v *fileVault) write(i int, data []byte) error {
	// The reserve is topped up once half of it is used, if there is room for that.
	if len(data)+(len(data)+reserve)/2 > v.sizes[i] {
		roomy := make([]byte, 2*len(data)+reserve)
		copy(roomy, data)
		err := v.disk.create(v.paths[i], roomy)
		if err == nil {
			v.sizes[i] = len(roomy)
		}
		if err == nil || len(data) > v.sizes[i] {
			return err
		}
	}
	err := v.disk.overwrite(v.paths[i], data)
	if errors.Is(err, fs.ErrNotExist) && v.has(1-i) { // with both gone, the folder has been wiped or moved
		v.sizes[i] = 0
		return v.write(i, data)
	}
	return err
}

func (v *fileVault) has(i int) bool {
	_, err := v.disk.read(v.paths[i])
	return err == nil
}

type osDisk struct{ durable.Disk }

// read syncs first, because a process that was killed may have left a write in the cache alone.
func (d osDisk) read(path string) ([]byte, error) {
	err := d.overwrite(path, nil)
	if err == nil {
		err = d.SyncDir(filepath.Dir(path))
	}
	if err != nil && !durable.ReadOnly(err) {
		return nil, err
	}
	return os.ReadFile(path)
}

func (d osDisk) create(path string, data []byte) error { return durable.Replace(d.Disk, path, data) }

func (d osDisk) overwrite(path string, data []byte) error {
	f, err := d.Open(path, os.O_WRONLY)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, 0)
	return errors.Join(err, f.Sync(), f.Close())
}

// An untouchedDisk behaves as one that is mounted read-only.
type untouchedDisk struct{}

func (untouchedDisk) read(path string) ([]byte, error) { return os.ReadFile(path) }
func (untouchedDisk) create(string, []byte) error      { return fs.ErrPermission }
func (untouchedDisk) overwrite(string, []byte) error   { return fs.ErrPermission }
