//go:build unix

package cli

import (
	"fmt"
	"os"
	"syscall"
)

// CheckOwner keeps root out of a service's folder, where it would leave files that the service cannot read.
func CheckOwner(dir string) error {
	info, err := os.Stat(dir)
	if err != nil {
		return nil
	}
	return checkOwner(dir, int(info.Sys().(*syscall.Stat_t).Uid), os.Geteuid())
}

func checkOwner(dir string, owner, user int) error {
	if user == 0 && owner != user {
		return fmt.Errorf("%s belongs to another user, who could not read what root writes there: run this with sudo -u '#%d'", dir, owner)
	}
	return nil
}
