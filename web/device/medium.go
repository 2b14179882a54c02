//go:build js

package main

import (
	"errors"
	"io"
	"syscall"
	"syscall/js"
	"unsafe"
)

// web/app/files.js has these calls on the browser's one file. They work on the program's own memory, with no copy.
// Each returns a count, or one of these.
const quotaExceeded, otherFailure = -1, -2

//go:wasmimport medium size
func mediumSize() float64

//go:wasmimport medium read
//go:noescape
func mediumRead(p *byte, length uint32, at float64) float64

//go:wasmimport medium write
//go:noescape
func mediumWrite(p *byte, length uint32, at float64) float64

//go:wasmimport medium truncate
func mediumTruncate(size float64) float64

//go:wasmimport medium flush
func mediumFlush() float64

//go:wasmimport medium quotaLeft
func quotaLeft() float64

func outcome(count float64) (int64, error) {
	switch count {
	case quotaExceeded:
		return 0, syscall.ENOSPC
	case otherFailure:
		return 0, errors.New(browser.Call("lastFailure").String())
	}
	return int64(count), nil
}

type medium struct{}

func (medium) Size() (int64, error) { return outcome(mediumSize()) }

func (medium) ReadAt(p []byte, at int64) (int, error) {
	count, err := outcome(mediumRead(unsafe.SliceData(p), uint32(len(p)), float64(at)))
	if err == nil && int(count) < len(p) {
		err = io.EOF
	}
	return int(count), err
}

func (medium) WriteAt(p []byte, at int64) (int, error) {
	count, err := outcome(mediumWrite(unsafe.SliceData(p), uint32(len(p)), float64(at)))
	if err == nil && count != int64(len(p)) { // which is how some browsers say that the disk is full
		return 0, syscall.ENOSPC
	}
	return int(count), err
}

func (medium) Truncate(size int64) error {
	_, err := outcome(mediumTruncate(float64(size)))
	return err
}

func (medium) Flush() error {
	_, err := outcome(mediumFlush())
	return err
}

// lookForVolume returns a function that waits until the browser has found its file. After an eviction that never returns,
// so nothing is confirmed.
func lookForVolume() (await func()) {
	found := make(chan struct{})
	var tell js.Func
	tell = js.FuncOf(func(js.Value, []js.Value) any { tell.Release(); close(found); return nil })
	browser.Call("whenThere", tell)
	return func() { <-found }
}
