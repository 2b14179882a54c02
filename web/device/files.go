//go:build js

package main

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"syscall/js"
	"time"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/volume"
)

// files answers package os from the volume. That package calls a JavaScript object in the manner of Node's fs,
// and web/app/files.js hands each call back here. So the device's store and folder run as on any other system.
type files struct {
	volume *volume.Volume

	mu     sync.Mutex
	opened map[int]*descriptor
	lastFD int
}

type descriptor struct {
	*volume.File
	at      int64
	appends bool
}

func mount() (*files, error) {
	v, err := volume.Mount(medium{})
	if err != nil {
		return nil, err
	}
	durable.Volume = direct{v}
	go func() {
		time.Sleep(time.Second) // the start comes first
		if err := v.Scrub(func() { time.Sleep(time.Millisecond) }); errors.Is(err, volume.ErrFailed) {
			end(err)
		}
	}()
	return &files{volume: v, opened: make(map[int]*descriptor), lastFD: 2}, nil
}

// serve takes a call's name and arguments, and returns an errno's name and a result.
func (f *files) serve(_ js.Value, args []js.Value) any {
	f.mu.Lock()
	defer f.mu.Unlock()
	result, err := f.call(args[0].String(), args[1:])
	if errors.Is(err, volume.ErrFailed) {
		end(err)
	}
	if err != nil {
		return []any{errnoName(err)}
	}
	return []any{nil, result}
}

func (f *files) call(name string, args []js.Value) (any, error) {
	if args[0].Type() == js.TypeString {
		return f.callOnPath(name, args[0].String(), args[1:])
	}
	d := f.opened[args[0].Int()]
	if d == nil {
		return nil, syscall.EBADF
	}
	switch name {
	case "close":
		delete(f.opened, args[0].Int())
		d.Close()
		return nil, nil
	case "fstat":
		return describe(d.Stat()), nil
	case "fchmod":
		return nil, nil
	case "fsync":
		return nil, f.volume.Sync()
	case "ftruncate":
		return nil, d.Truncate(int64(args[1].Float()))
	case "read", "write":
		return d.transfer(name == "write", args[1], args[4])
	}
	return nil, syscall.ENOSYS
}

func (f *files) callOnPath(name, path string, args []js.Value) (any, error) {
	switch name {
	case "open":
		return f.open(path, args[0].Int())
	case "stat", "lstat":
		info, err := f.volume.Stat(path)
		return describe(info), err
	case "readdir":
		names, err := f.volume.List(path)
		list := make([]any, len(names))
		for i, name := range names {
			list[i] = name
		}
		return list, err
	case "mkdir":
		return nil, f.volume.Mkdir(path)
	case "unlink", "rmdir":
		return nil, f.volume.Remove(path, name == "rmdir")
	case "rename":
		return nil, f.volume.Rename(path, args[0].String())
	}
	return nil, syscall.ENOSYS
}

// open can use the flags as they come, since files.js gives them the numbers that they have in package syscall.
func (f *files) open(path string, flag int) (any, error) {
	file, err := f.volume.Open(path, flag)
	if err != nil {
		return nil, err
	}
	if flag&syscall.O_DIRECTORY != 0 && !file.Stat().Folder {
		file.Close()
		return nil, syscall.ENOTDIR
	}
	f.lastFD++
	f.opened[f.lastFD] = &descriptor{File: file, appends: flag&os.O_APPEND != 0}
	return f.lastFD, nil
}

// transfer reads or writes a whole array at a position or, if that is null, where the last such call ended.
func (d *descriptor) transfer(write bool, array, position js.Value) (n int, err error) {
	at := d.at
	if !position.IsNull() {
		at = int64(position.Float())
	} else if write && d.appends {
		at = d.Stat().Size
	}
	if write {
		n, err = array.Length(), d.Write(toGo(array), at)
	} else {
		data := make([]byte, array.Length())
		n, err = d.Read(data, at)
		js.CopyBytesToJS(array, data[:n])
	}
	if err == nil && position.IsNull() {
		d.at = at + int64(n)
	}
	return n, err
}

func describe(info volume.Info) any { return []any{info.ID, info.Size, info.Folder} }

var errnoNames = map[syscall.Errno]string{
	syscall.EBADF: "EBADF", syscall.EBUSY: "EBUSY", syscall.EEXIST: "EEXIST", syscall.EINVAL: "EINVAL", syscall.EISDIR: "EISDIR",
	syscall.ENAMETOOLONG: "ENAMETOOLONG", syscall.ENOENT: "ENOENT", syscall.ENOSPC: "ENOSPC", syscall.ENOSYS: "ENOSYS",
	syscall.ENOTDIR: "ENOTDIR", syscall.ENOTEMPTY: "ENOTEMPTY",
}

// errnoName gives only names that package syscall knows, since it panics at any other.
func errnoName(err error) string {
	// Whatever made the volume fail, the store must not take it for something that passes.
	if errno, _ := errors.AsType[syscall.Errno](err); errnoNames[errno] != "" && !errors.Is(err, volume.ErrFailed) {
		return errnoNames[errno]
	}
	return "EIO"
}
