//go:build unix

package main

import (
	"fmt"
	"os"
	"syscall"
)

// Validate keeps root out of a service's folder, where it would leave files that the service cannot read.
func (f dirFlag) Validate() error {
	info, err := os.Stat(f.Dir)
	if err != nil {
		return nil
	}
	return checkOwner(f.Dir, int(info.Sys().(*syscall.Stat_t).Uid), os.Geteuid())
}

func checkOwner(dir string, owner, user int) error {
	if user == 0 && owner != user {
		return fmt.Errorf("%s belongs to another user, who could not read what root writes there: run this with sudo -u '#%d'", dir, owner)
	}
	return nil
}
