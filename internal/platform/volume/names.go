package volume

import (
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"
)

// A node is a file or a folder.
type node struct {
	id       uint64
	size     int64
	chunks   []int
	children map[string]*node // nil for a file
	opens    int
}

func (v *Volume) newNode(folder bool) *node {
	v.lastID++
	n := &node{id: v.lastID}
	if folder {
		n.children = make(map[string]*node)
	}
	return n
}

func (n *node) isFolder() bool { return n.children != nil }

func (n *node) walk(visit func(*node)) {
	visit(n)
	for _, child := range n.children {
		child.walk(visit)
	}
}

// Info describes a file or a folder.
type Info struct {
	ID     uint64 // no other has it while the volume is mounted
	Size   int64
	Folder bool
}

func (n *node) info() Info { return Info{n.id, n.size, n.isFolder()} }

// A place is a name in a folder, and what has that name, if anything does. The root's has no folder.
type place struct {
	folder *node
	name   string
	node   *node
}

func (v *Volume) locate(name string) (place, error) {
	p := place{node: v.root}
	for part := range strings.FieldsFuncSeq(path.Clean("/"+name), func(r rune) bool { return r == '/' }) {
		switch {
		case p.node == nil:
			return place{}, syscall.ENOENT
		case !p.node.isFolder():
			return place{}, syscall.ENOTDIR
		case len(part) > longestName:
			return place{}, syscall.ENAMETOOLONG
		}
		p = place{p.node, part, p.node.children[part]}
	}
	return p, nil
}

func (v *Volume) find(name string) (place, error) {
	p, err := v.locate(name)
	if err == nil && p.node == nil {
		err = syscall.ENOENT
	}
	return p, err
}

// put gives a place to a node, or with nil to none. A file that had it lives on while it is open.
func (v *Volume) put(p place, n *node) {
	if p.node != nil && p.node.opens > 0 {
		v.nameless[p.node] = struct{}{}
	} else if p.node != nil {
		v.space.dropped += len(p.node.chunks)
	}
	if p.folder.children[p.name], v.changed = n, true; n == nil {
		delete(p.folder.children, p.name)
	}
}

// Stat describes what has a name.
func (v *Volume) Stat(name string) (Info, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	p, err := v.find(name)
	if err != nil {
		return Info{}, err
	}
	return p.node.info(), nil
}

// List returns the names in a folder, in order.
func (v *Volume) List(name string) ([]string, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	p, err := v.find(name)
	if err != nil {
		return nil, err
	} else if !p.node.isFolder() {
		return nil, syscall.ENOTDIR
	}
	return slices.Sorted(maps.Keys(p.node.children)), nil
}

// Mkdir makes a folder.
func (v *Volume) Mkdir(name string) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	p, err := v.locate(name)
	if err != nil {
		return err
	} else if p.node != nil {
		return syscall.EEXIST
	}
	v.put(p, v.newNode(true))
	return nil
}

// Remove removes a file, or else an empty folder, whichever the caller says that it is.
func (v *Volume) Remove(name string, folder bool) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	p, err := v.find(name)
	if err == nil {
		err = p.mayGiveWay(folder)
	}
	if err == nil {
		v.put(p, nil)
	}
	return err
}

func (p place) mayGiveWay(folder bool) error {
	switch {
	case p.node == nil:
	case p.node.isFolder() && !folder:
		return syscall.EISDIR
	case !p.node.isFolder() && folder:
		return syscall.ENOTDIR
	case len(p.node.children) > 0:
		return syscall.ENOTEMPTY
	case p.folder == nil:
		return syscall.EBUSY
	}
	return nil
}

// Rename moves a file or a folder, in place of any that has the new name.
func (v *Volume) Rename(from, to string) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	source, err := v.find(from)
	if err != nil {
		return err
	}
	target, err := v.locate(to)
	if err != nil || source.node == target.node {
		return err
	}
	intoItself := false
	source.node.walk(func(n *node) { intoItself = intoItself || n == target.folder })
	if intoItself {
		return syscall.EINVAL
	}
	if err := target.mayGiveWay(source.node.isFolder()); err != nil {
		return err
	}
	delete(source.folder.children, source.name)
	v.put(target, source.node)
	return nil
}
