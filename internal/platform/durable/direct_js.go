package durable

import "io/fs"

// In a browser each call of package os goes through JavaScript and back, which takes as long as reading ten rows.
// So the calls that every message needs go straight to the volume.

// Volume is what package os runs on. The program sets it before all else: see web/device.
var Volume interface {
	Open(path string, flag int) (File, error)
	// Stat gives a result whose Sys is a number that no other file has.
	Stat(path string) (fs.FileInfo, error)
	// Free says about how many more bytes can be written.
	Free() int64
}

// GrowingIsDear says that syncing a file that has grown takes three flushes, and any other one.
const GrowingIsDear = true

func open(path string, flag int) (File, error) { return Volume.Open(path, flag) }

// Stat is os.Stat.
func Stat(path string) (fs.FileInfo, error) { return Volume.Stat(path) }

// Lstat is os.Lstat. A volume has no links.
func Lstat(path string) (fs.FileInfo, error) { return Volume.Stat(path) }

func sameFile(a, b fs.FileInfo) bool { return a.Sys() == b.Sys() }

func freeSpace(string) (free int64, known bool) { return Volume.Free(), true }
