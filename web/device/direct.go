//go:build js

package main

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/volume"
)

// direct is durable.Volume.
type direct struct{ volume *volume.Volume }

// explain gives an error the form that it has from package os.
func explain(op, name string, err error) error {
	if errors.Is(err, volume.ErrFailed) {
		end(err)
		err = syscall.EIO // whatever made the volume fail, the store must not take it for something that passes
	}
	if err != nil {
		return &fs.PathError{Op: op, Path: name, Err: err}
	}
	return nil
}

func (d direct) Open(name string, flag int) (durable.File, error) {
	file, err := d.volume.Open(name, flag)
	if err != nil {
		return nil, explain("open", name, err)
	}
	return &directFile{volume: d.volume, file: file, name: name}, nil
}

func (d direct) Stat(name string) (fs.FileInfo, error) {
	info, err := d.volume.Stat(name)
	if err != nil {
		return nil, explain("stat", name, err)
	}
	return fileInfo{name, info}, nil
}

func (d direct) Free() int64 {
	room, limited := d.volume.Room()
	if limited {
		return room
	}
	return max(room, int64(quotaLeft()))
}

type directFile struct {
	volume *volume.Volume
	file   *volume.File // nil once it is closed
	name   string
}

func (f *directFile) do(op string, work func() error) error {
	if f.file == nil {
		return explain(op, f.name, fs.ErrClosed)
	}
	return explain(op, f.name, work())
}

func (f *directFile) ReadAt(p []byte, at int64) (n int, err error) {
	if err := f.do("read", func() error { n, err = f.file.Read(p, at); return err }); err != nil {
		return 0, err
	} else if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *directFile) WriteAt(p []byte, at int64) (int, error) {
	if err := f.do("write", func() error { return f.file.Write(p, at) }); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f *directFile) Truncate(size int64) error {
	return f.do("truncate", func() error { return f.file.Truncate(size) })
}

func (f *directFile) Sync() error {
	return f.do("sync", func() error {
		awaitLook := lookForVolume() // the browser looks while the disk works
		if err := f.volume.Sync(); err != nil {
			return err
		}
		awaitLook()
		return nil
	})
}

func (f *directFile) Stat() (info fs.FileInfo, err error) {
	err = f.do("stat", func() error { info = fileInfo{f.name, f.file.Stat()}; return nil })
	return info, err
}

func (f *directFile) Close() error {
	return f.do("close", func() error { f.file.Close(); f.file = nil; return nil })
}

type fileInfo struct {
	path string
	info volume.Info
}

func (i fileInfo) Name() string       { return path.Base(i.path) }
func (i fileInfo) Size() int64        { return i.info.Size }
func (i fileInfo) ModTime() time.Time { return time.UnixMilli(0) }
func (i fileInfo) IsDir() bool        { return i.info.Folder }
func (i fileInfo) Sys() any           { return i.info.ID }

func (i fileInfo) Mode() fs.FileMode {
	if i.info.Folder {
		return fs.ModeDir | 0o700
	}
	return 0o600
}
