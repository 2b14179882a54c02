package volume

import (
	"os"
	"syscall"
)

// A File is a file or a folder that is open. Close it once.
type File struct {
	v        *Volume
	node     *node
	writable bool
}

// Open takes the flags of os.OpenFile, but leaves os.O_APPEND to its caller.
func (v *Volume) Open(name string, flag int) (*File, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	p, err := v.locate(name)
	f := &File{v, p.node, flag&(os.O_WRONLY|os.O_RDWR) != 0}
	switch {
	case err != nil:
		return nil, err
	case p.node == nil && flag&os.O_CREATE == 0:
		return nil, syscall.ENOENT
	case p.node == nil:
		f.node = v.newNode(false)
		v.put(p, f.node)
	case flag&os.O_CREATE != 0 && flag&os.O_EXCL != 0:
		return nil, syscall.EEXIST
	case p.node.isFolder() && f.writable:
		return nil, syscall.EISDIR
	case flag&os.O_TRUNC != 0 && f.writable:
		v.shrink(f.node, 0)
	}
	f.node.opens++
	return f, nil
}

// Close gives up the file, and its chunks if it has been removed.
func (f *File) Close() {
	f.v.mu.Lock()
	defer f.v.mu.Unlock()
	f.node.opens--
	if _, removed := f.v.nameless[f.node]; removed && f.node.opens == 0 {
		delete(f.v.nameless, f.node)
		f.v.shrink(f.node, 0)
	}
}

// Stat describes the file.
func (f *File) Stat() Info {
	f.v.mu.Lock()
	defer f.v.mu.Unlock()
	return f.node.info()
}

// Read returns fewer bytes than p takes only at the file's end.
func (f *File) Read(p []byte, at int64) (int, error) {
	f.v.mu.Lock()
	defer f.v.mu.Unlock()
	if f.node.isFolder() {
		return 0, syscall.EISDIR
	}
	p = p[:max(min(int64(len(p)), f.node.size-at), 0)]
	return len(p), eachPart(f.node.chunks, p, at, f.v.read)
}

// Write changes nothing if there is no room for all of p.
func (f *File) Write(p []byte, at int64) error {
	f.v.mu.Lock()
	defer f.v.mu.Unlock()
	if !f.writable {
		return syscall.EBADF
	} else if len(p) == 0 {
		return nil
	}
	return f.v.store(f.node, p, at)
}

// Truncate sets the file's size.
func (f *File) Truncate(size int64) error {
	f.v.mu.Lock()
	defer f.v.mu.Unlock()
	switch {
	case !f.writable:
		return syscall.EBADF
	case size > f.node.size:
		return f.v.store(f.node, nil, size)
	}
	f.v.shrink(f.node, size)
	return nil
}

// store writes p, after zeros from the file's end up to it.
func (v *Volume) store(n *node, p []byte, at int64) error {
	oldSize, end := n.size, at+int64(len(p))
	if end > oldSize {
		more, err := v.take(chunksFor(end) - len(n.chunks))
		if err != nil {
			return err
		}
		n.size, n.chunks, v.changed = end, append(n.chunks, more...), true
		for i := oldSize / chunkSize; i < int64(len(n.chunks)); i++ {
			held := &v.space.held[n.chunks[i]]
			*held = max(*held, int32(min(end-i*chunkSize, chunkSize)))
		}
	}
	var err error
	for gap := oldSize; gap < at && err == nil; gap += chunkSize {
		err = eachPart(n.chunks, zeros[:min(at-gap, chunkSize)], gap, v.write)
	}
	if err == nil {
		err = eachPart(n.chunks, p, at, v.write)
	}
	if err != nil {
		v.shrink(n, oldSize) // or it would show what its new chunks held before
	}
	return err
}

func (v *Volume) shrink(n *node, size int64) {
	if size < n.size {
		v.space.dropped += len(n.chunks) - chunksFor(size)
		n.size, n.chunks, v.changed = size, n.chunks[:chunksFor(size)], true
	}
}
