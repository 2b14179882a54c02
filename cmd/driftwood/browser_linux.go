package main

import (
	"os/exec"
	"syscall"
	"time"
)

// startBrowser waits only for a quick failure, since xdg-open may last as long as the browser does.
// The browser gets a session of its own, so that stopping the device does not close it.
func startBrowser(link string) error {
	opener := exec.Command("xdg-open", link)
	opener.Dir, opener.SysProcAttr = "/", &syscall.SysProcAttr{Setsid: true}
	if err := opener.Start(); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- opener.Wait() }()
	select {
	case err := <-ended:
		return err
	case <-time.After(3 * time.Second):
		return nil
	}
}
