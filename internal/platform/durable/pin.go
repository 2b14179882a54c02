package durable

// A Pinner is a Disk whose file system may write each change to new blocks, and can be told not to. Btrfs is one.
type Pinner interface {
	// Copies reports whether the file system of dir is of that kind.
	Copies(dir string) bool
	// Pin has a file overwritten in place, which only an empty one can be told. It reports whether the file now is.
	Pin(path string) bool
}
