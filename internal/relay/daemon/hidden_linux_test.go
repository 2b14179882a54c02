package daemon

import (
	"log/slog"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
)

// eachHiding hides the data folder of a running relay that alone has three letters and a file.
func eachHiding(t *testing.T, onAVolume bool, then func(s *seat, disk mountedDisk, log *logged)) {
	t.Parallel()
	for name, stopsAtOnce := range map[string]bool{"it runs on": false, "it is stopped at once": true} {
		t.Run(name, func(t *testing.T) {
			_, s := savedAlone(t)
			photo, disk, log := writeBlob(t, s.path(blobFolder), "photo"), s.volumeAt(dataDir), new(logged)
			disk.mounted.Store(onAVolume)
			s.config.Log = slog.New(slog.NewTextHandler(log, nil))
			s.start(disk)
			s.awaitOwnLetters(3)
			disk.mounted.Store(!onAVolume)
			s.takeDisk("hidden")
			if stopsAtOnce {
				s.stop()
				s.start(disk)
			}
			then(s, disk, log)
			s.awaitStatus("has its letters", func(status *wire.Status) bool { return status.Queued == 3 })
			if !exists(s.path(blobFolder, photo)) {
				t.Error("the file is gone")
			}
		})
	}
}

func TestARunningRelayHasItsMailAgainWhenItsVolumeIsBack(t *testing.T) {
	eachHiding(t, true, func(s *seat, disk mountedDisk, log *logged) {
		eventually(s.t, "the relay says that it waits", func() bool { return log.find("not mounted at "+dataDir) != nil })
		s.putDisk("hidden")
		disk.mounted.Store(true)
		s.awaitOwnLetters(3)
	})
}

func TestARunningRelayWhoseFolderIsMountedOverSaysSoAndAMergeBringsItsMailBack(t *testing.T) {
	eachHiding(t, false, func(s *seat, disk mountedDisk, _ *logged) {
		s.awaitLost()
		s.stop()
		s.config.FS = disk
		s.merge(s.path("hidden"))
		s.start(disk)
	})
}
