package mobile

import (
	"context"
	"time"

	"tideline.example/driftwood/internal/app/doctor"
	"tideline.example/driftwood/internal/app/localapi"
)

// ErrorCode returns the local API's code for an error that this package has returned, such as
// "unknown_name", so that an app can show its own words. It is "failed" for one that has none.
func ErrorCode(err error) string { return localapi.CodeFor(err) }

// A Finding is a problem and what to do about it. Its Code is "healthy" if there is none.
type Finding struct{ Code, Problem, Advice string }

// A Diagnosis has at least one finding, the worst first.
type Diagnosis struct {
	Summary  string
	findings []*Finding
}

// Len is how many there are.
func (d *Diagnosis) Len() int64 { return int64(len(d.findings)) }

// At returns one, from 0, or nil past the last.
func (d *Diagnosis) At(index int64) *Finding { return at(d.findings, index) }

// Doctor finds out why messages do not move, as the command does. It probes relays and mirrors for up to
// timeout milliseconds, and may then watch the device for 20 seconds more.
func (d *Device) Doctor(timeout int64) (*Diagnosis, error) {
	file, err := d.device.ExportRoster()
	if err != nil {
		return nil, err
	}
	evidence, err := doctor.Examine(context.Background(), doctor.Patient{
		Roster: file, Proxy: d.device.Proxy(), NetworkChanged: d.device.NetworkChanged,
		Import: func(roster []byte) { d.ImportRoster(roster) },
		AskRelays: func(timeout time.Duration) ([]string, error) {
			ctx, cancel := context.WithTimeout(context.Background(), timeout)
			defer cancel()
			return d.device.AskRelays(ctx)
		},
		Status: func() (localapi.Status, error) {
			status, err := d.device.Status()
			return localapi.StatusOf(status), err
		},
	}, time.Duration(timeout)*time.Millisecond)
	if err != nil {
		return nil, err
	}
	diagnosis := &Diagnosis{Summary: evidence.Summary()}
	for _, f := range evidence.Findings() {
		diagnosis.findings = append(diagnosis.findings, new(Finding(f)))
	}
	return diagnosis, nil
}
