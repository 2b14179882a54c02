package durable

import (
	"errors"
	"io/fs"
	"os"
)

// OwnedAs is the real Disk, on which whatever root makes goes to the owner of the file at Path. Otherwise
// one command of root's would leave a service with files that it cannot open.
type OwnedAs struct {
	System
	Path string
}

// Open implements Disk. Only a new file changes hands, so a link that the owner has planted gives her nothing.
func (o OwnedAs) Open(path string, flag int) (File, error) {
	if flag&os.O_CREATE == 0 {
		return o.System.Open(path, flag)
	}
	user, group, foreign := foreignOwner(o.Path)
	if !foreign {
		return o.System.Open(path, flag)
	}
	file, err := os.OpenFile(path, flag|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return o.System.Open(path, flag)
	} else if err != nil {
		return nil, err
	}
	file.Chown(user, group) // a file system that refuses has no owners, or one for all its files
	return file, nil
}

// Mkdir implements Disk.
func (o OwnedAs) Mkdir(path string) error {
	err := o.System.Mkdir(path)
	if user, group, foreign := foreignOwner(o.Path); err == nil && foreign {
		os.Lchown(path, user, group)
	}
	return err
}
