package live

import (
	"testing"
	"time"
)

func TestAJumpOfTheWallClockIsARebootAndNeverTurnsTheUptimeBack(t *testing.T) {
	var boot guessedBoot
	wall, awake := time.Unix(1<<30, 0), time.Second
	uptime, id := boot.read(wall, awake)
	for _, step := range []struct {
		name                string
		wall, awake, uptime time.Duration
		reboot              bool
	}{
		{"an hour awake", time.Hour, time.Hour, time.Hour, false},
		{"a blurred clock", time.Minute + time.Second, time.Minute, time.Minute, false},
		{"the blur undone", time.Minute - time.Second, time.Minute, time.Minute, false},
		{"a night's sleep", 8 * time.Hour, time.Second, 8 * time.Hour, true},
		{"a clock that was set back", -24 * time.Hour, time.Second, time.Second, true},
		{"an hour after that", time.Hour, time.Hour, time.Hour, false},
	} {
		wall, awake = wall.Add(step.wall), awake+step.awake
		nextUptime, nextID := boot.read(wall, awake)
		if nextUptime-uptime != step.uptime || (nextID != id) != step.reboot {
			t.Errorf("%s: the uptime rose by %v, and a reboot is %v", step.name, nextUptime-uptime, nextID != id)
		}
		uptime, id = nextUptime, nextID
	}
}
