package host

// Files are where a relay keeps blobs, apart from its store so that no letter's sync waits for one.
// Every method but Room blocks, so call it in the FileLane or at the start. Calls for one name must not
// overlap, except for reads.
type Files interface {
	// Sizes lists every file.
	Sizes() (map[string]int64, error)
	// ReadAt fills p, or fails: with io.EOF if the file is too short.
	ReadAt(name string, p []byte, offset int64) error
	// WriteAt makes the file if need be. A crash may lose any part of what is not synced.
	WriteAt(name string, p []byte, offset int64) error
	// Sync returns once the file and its name are on disk. Later reads come from there.
	Sync(name string) error
	// Remove does nothing if there is no such file.
	Remove(name string) error
	// Room is about how many more bytes the files' disk can take.
	Room() int64
}
