package world

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
)

// A file is one of a relay's blobs. Its bytes are never changed in place, so backups can share them.
type file struct {
	data   []byte
	synced bool
	safe   []byte // what was last synced, which later writes over it cannot lose
	spoilt int    // one more than the place of a false byte, or zero
}

var (
	errNoFile     = errors.New("no such file")
	errUnreadable = errors.New("the disk could not be read")
)

// Files is a host.Files on a Disk.
type Files struct{ disk *Disk }

// Files returns the disk's folder of blobs.
func (d *Disk) Files() Files { return Files{d} }

func (d *Disk) putFile(name string, f file) {
	d.used += int64(len(f.data) - len(d.files[name].data))
	if d.files == nil {
		d.files = make(map[string]file)
	}
	d.files[name] = f
	if f.data == nil {
		delete(d.files, name)
	}
}

// Synced lists the files that a crash would leave whole, and that are not spoilt.
func (f Files) Synced() (names []string) {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.disk.files)), func(name string) bool { return !f.IsSynced(name) })
}

// IsSynced reports whether a file is among those.
func (f Files) IsSynced(name string) bool {
	return f.disk.files[name].synced && f.disk.files[name].spoilt == 0
}

// Sizes implements host.Files.
func (f Files) Sizes() (map[string]int64, error) {
	if f.disk.FilesUnreadable {
		return nil, errUnreadable
	}
	sizes := make(map[string]int64)
	for name, file := range f.disk.files {
		sizes[name] = int64(len(file.data))
	}
	return sizes, nil
}

// ReadAt implements host.Files.
func (f Files) ReadAt(name string, p []byte, offset int64) error {
	data := f.disk.files[name].data
	switch {
	case f.disk.FilesUnreadable:
		return errUnreadable
	case data == nil:
		return errNoFile
	case int(offset)+len(p) > len(data):
		return io.EOF
	}
	copy(p, data[offset:])
	return nil
}

// WriteAt implements host.Files.
func (f Files) WriteAt(name string, p []byte, offset int64) error {
	d := f.disk
	data, safe, spoilt := d.files[name].data, d.files[name].safe, d.files[name].spoilt
	switch end := int(offset) + len(p); {
	case d.Failing || d.FilesUnwritable || d.used+int64(len(p)) > d.Capacity:
		return ErrDisk
	case int(offset) > len(data):
		return errNoFile
	case int(offset) == len(data):
		data = append(data, p...)
	case end <= len(data) && bytes.Equal(p, data[offset:end]):
		return nil
	default:
		data = slices.Concat(data[:offset], p, data[min(end, len(data)):])
	}
	if int(offset) < spoilt && spoilt <= int(offset)+len(p) {
		spoilt = 0
	}
	d.putFile(name, file{data: data, safe: safe, spoilt: spoilt})
	return nil
}

// Sync implements host.Files.
func (f Files) Sync(name string) error {
	file, found := f.disk.files[name]
	if !found {
		return errNoFile
	}
	if f.disk.Failing || f.disk.FilesUnwritable {
		return ErrDisk
	}
	file.synced, file.safe = true, slices.Clip(file.data)
	f.disk.putFile(name, file)
	return nil
}

// Remove implements host.Files.
func (f Files) Remove(name string) error {
	f.disk.putFile(name, file{})
	return nil
}

// Room implements host.Files.
func (f Files) Room() int64 { return max(f.disk.Capacity-f.disk.used, 0) }

// Spoil flips one bit of a file.
func (f Files) Spoil(name string, at int) {
	spoilt := f.disk.files[name]
	spoilt.data = slices.Clone(spoilt.data)
	spoilt.data[at] ^= 1
	if spoilt.spoilt = at + 1; spoilt.synced {
		spoilt.safe = spoilt.data
	}
	f.disk.putFile(name, spoilt)
}

func (d *Disk) cloneFiles() map[string]file {
	files := maps.Clone(d.files)
	for name, f := range files {
		f.data = slices.Clip(f.data)
		files[name] = f
	}
	return files
}

// tearFiles does to the files that are not synced what a power cut may: it cuts them short, or leaves zeros.
func (d *Disk) tearFiles(w *World) {
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		if f := d.files[name]; !f.synced && !w.OneIn(3) {
			size := len(f.data)
			f.data = slices.Clone(f.data[:w.IntN(size)])
			if w.OneIn(2) {
				f.data = append(f.data, make([]byte, size-len(f.data))...)
			}
			if f.safe != nil { // what was appended since is torn like any other write
				f.data = slices.Concat(f.safe, f.data[min(len(f.safe), len(f.data)):])
			} else if len(f.data) == 0 {
				f.data = nil
			}
			d.putFile(name, f)
		}
	}
}
