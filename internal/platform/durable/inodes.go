package durable

// Inodes counts the files that a file system can have. Some run out of those while they have bytes to spare.
type Inodes struct{ Free, All int64 }

// Limited is false for a file system that makes inodes as it needs them, or cannot say.
func (i Inodes) Limited() bool { return i.All > 0 }

// Below reports whether fewer than so many more files can be made.
func (i Inodes) Below(files int64) bool { return i.Limited() && i.Free < files }

// InodesOf counts those of the file system that holds dir. A test's disk can answer for itself, with a method Inodes.
func InodesOf(disk any, dir string) Inodes {
	if own, counts := disk.(interface{ Inodes() Inodes }); counts {
		return own.Inodes()
	}
	return countInodes(dir)
}
