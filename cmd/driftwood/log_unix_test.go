//go:build unix

package main

import (
	"os"
	"syscall"
	"testing"
	"time"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestRunGoesOnWhenItsLogCannotBeWritten(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(reader, writer *os.File){
		"closed": func(reader, _ *os.File) { reader.Close() },
		"full": func(_, writer *os.File) {
			writer.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
			writer.Write(make([]byte, 4<<20))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := dt.Start(t, 1)
			amina, bilal := user{t, n.Folder("amina")}, user{t, n.Folder("bilal")}
			reader, writer, err := os.Pipe()
			dt.Check(err)
			defer reader.Close()
			defer writer.Close()
			fault(reader, writer)
			daemon := bilal.command("run", "--chat")
			daemon.Stdout, daemon.Stderr = writer, writer
			dt.Check(daemon.Start())
			n.Renew(48 * time.Hour)
			n.Publish()
			amina.run(0, "send", "bilal", "Leave the valley", "--wait", "delivered")
			dt.Check(daemon.Process.Signal(syscall.SIGTERM))
			if err := daemon.Wait(); err != nil {
				t.Errorf("run has ended with %v", err)
			}
		})
	}
}
