package rollcall_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/team"
)

func TestAManagersRollCallAlarmsAPhoneThatHasLostHerTeam(t *testing.T) {
	for name, isReplaced := range map[string]bool{"replaced": true, "restored": false} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.caller = d.stranger
			backup := d.her.Backup()
			d.On(d.caller, func() {
				_, err := d.caller.Endpoint.Teams().Update("north", team.Update{Replace: true, Add: []team.Member{{Name: d.her.Address()}}})
				d.Must(err)
			})
			d.Run(time.Minute)
			d.On(d.her, func() {
				_, err := d.her.Endpoint.Teams().Accept("north")
				d.Must(err)
			})
			d.Run(10 * time.Minute)
			if isReplaced {
				d.her = d.her.Replace()
				d.PublishCards(d.her.Card)
				d.Run(time.Minute)
				d.GiveDuty(d.her, "security")
			} else if d.her.Restore(backup); !d.her.Up() {
				d.her.Start()
			}
			d.Run(time.Minute)
			d.start(0)
			d.Await("her alarm", 10*time.Second, func() bool { return d.at(d.her).Owed })
			if d.Run(time.Minute); d.row().Reason != "" {
				t.Errorf("her manager is told that %s", d.row().Reason)
			}
		})
	}
}

func TestARestoredPhoneAlarmsHerThoughItsManagerHasGoneOffline(t *testing.T) {
	d := newDesk(t)
	d.caller = d.stranger
	backup := d.her.Backup()
	d.changeTeam(d.caller, team.Update{Replace: true, Add: []team.Member{{Name: d.her.Address()}}})
	d.On(d.her, func() { _, err := d.her.Endpoint.Teams().Accept("north"); d.Must(err) })
	d.Run(time.Minute)
	d.her.Kill()
	d.start(0)
	d.Run(time.Minute)
	d.caller.Kill()
	if d.her.Restore(backup); !d.her.Up() {
		d.her.Start()
	}
	d.Await("her alarm", 5*time.Minute, func() bool { return d.at(d.her).Owed })
}

func TestAManagerReturnsAnAcceptanceOnceAndOnlyToThoseWhomHisQuestionHasNotReached(t *testing.T) {
	for _, isOff := range []bool{false, true} {
		t.Run(fmt.Sprint(isOff), func(t *testing.T) {
			d := newDesk(t)
			d.caller = d.stranger
			d.changeTeam(d.caller, team.Update{Replace: true, Add: []team.Member{{Name: d.her.Address()}}})
			d.On(d.her, func() { _, err := d.her.Endpoint.Teams().Accept("north"); d.Must(err) })
			d.Run(time.Minute)
			want := d.caller.Status().OutboxPos + 1
			if isOff {
				d.her.Kill()
				want++
			}
			d.start(0)
			d.Run(time.Minute)
			d.caller.Kill()
			d.caller.Start()
			if d.Run(time.Minute); d.caller.Status().OutboxPos != want {
				t.Errorf("with her phone off=%v, his outbox is at %d, want %d", isOff, d.caller.Status().OutboxPos, want)
			}
		})
	}
}
