//go:build js

package main

import (
	"errors"
	"io"
	"syscall"
	"syscall/js"
)

// A medium is the browser's one file, by its FileSystemSyncAccessHandle.
type medium struct{ handle js.Value }

func (m medium) call(method string, args ...any) (js.Value, error) {
	result, err := try(m.handle, method, args...)
	if thrown, ok := errors.AsType[js.Error](err); ok && thrown.Get("name").String() == "QuotaExceededError" {
		err = syscall.ENOSPC
	}
	return result, err
}

func (m medium) Size() (int64, error) {
	size, err := m.call("getSize")
	if err != nil {
		return 0, err
	}
	return int64(size.Float()), nil
}

func (m medium) ReadAt(p []byte, at int64) (int, error) {
	array := uint8Array.New(len(p))
	count, err := m.call("read", array, map[string]any{"at": at})
	if err != nil {
		return 0, err
	}
	if n := js.CopyBytesToGo(p[:count.Int()], array); n < len(p) {
		return n, io.EOF
	}
	return len(p), nil
}

func (m medium) WriteAt(p []byte, at int64) (int, error) {
	count, err := m.call("write", toJS(p), map[string]any{"at": at})
	if err != nil {
		return 0, err
	}
	if count.Float() != float64(len(p)) { // which is how some browsers say that the disk is full
		return 0, syscall.ENOSPC
	}
	return len(p), nil
}

func (m medium) Truncate(size int64) error {
	_, err := m.call("truncate", size)
	return err
}

func (m medium) Flush() error {
	_, err := m.call("flush")
	return err
}
