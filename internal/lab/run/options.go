package run

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/lab/workload"
)

// MaxDevicesPerProcess keeps a pack, at about five open files a device, within the usual limit.
const MaxDevicesPerProcess = 4000

// The values of Flags.System and Flags.DeviceStore.
const (
	Driftwood = "driftwood"
	NATS      = "nats"
	Disk      = "disk"
	Memory    = "memory"
)

// Flags are the choices that change what a run measures. Its report names them.
type Flags struct {
	System            string `json:"system"`
	DevicesPerProcess int    `json:"devices_per_process"`
	DeviceStore       string `json:"device_store"`
	RelayCores        int    `json:"relay_cores"` // 0: relays are not pinned
	Links             string `json:"links"`
	CongestionControl string `json:"congestion_control,omitempty"` // of links that carry packets
	HTTPSMirrors      int    `json:"https_mirrors,omitempty"`      // 0: a mirror and a recovery address, over HTTP
	NoMirror          bool   `json:"no_mirror,omitempty"`
	CPUProfile        bool   `json:"cpu_profile"`
	Counts            bool   `json:"counts,omitempty"`      // see package tally
	Model             int    `json:"model,omitempty"`       // see scale.Factor
	OwnSources        bool   `json:"own_sources,omitempty"` // see shape.Sources
}

// Options say how to run a workload.
type Options struct {
	Flags
	Out       string    // takes the history, the report and the logs
	Data      string    // takes the disks of relays and devices; Out if empty
	KeepDisks bool      // they are otherwise deleted at the end
	Progress  io.Writer // takes remarks for a person
	Share     *Share    // nil: everything runs on this machine
}

// A Share says which part of a run on several machines is this one's.
type Share struct {
	Hosts plan.Hosts
	Host  string    // this machine's address among them
	Start time.Time // t = 0
	Seed  plan.Seed
	Rush  Rush
}

// A Rush starts the devices of all machines together. With the zero value they start at an easy pace.
type Rush struct {
	Before time.Duration // t = 0, the first starts
	Span   time.Duration // until the last
}

var (
	natsOps = []workload.Op{workload.Send, workload.Crash, workload.Restart, workload.Pause, workload.Resume, workload.Offline, workload.Online, workload.Link, workload.ChangeNetwork, workload.Contacts}
	diskOps = []workload.Op{workload.CrashDevice, workload.SnapshotDevice, workload.RestoreDevice}
)

// Check says why the workload cannot run with these options, if it cannot. It also settles
// which links the run gets.
func (o *Options) Check(w *workload.Workload) error {
	switch {
	case o.DevicesPerProcess < 1 || o.DevicesPerProcess > MaxDevicesPerProcess:
		return fmt.Errorf("--devices-per-process must be from 1 to %d", MaxDevicesPerProcess)
	case o.RelayCores < 0:
		return errors.New("--relay-cores must not be negative")
	case o.Model < 0 || o.Model > 100:
		return errors.New("--model must be from 1 to 100")
	case o.HTTPSMirrors < 0 || o.HTTPSMirrors > maxHTTPSMirrors:
		return fmt.Errorf("--https-mirrors must be from 0 to %d", maxHTTPSMirrors)
	case o.HTTPSMirrors > 0 && o.NoMirror:
		return errors.New("choose either --https-mirrors or --no-mirror")
	case o.HTTPSMirrors > 0 && o.Share != nil:
		return errors.New("--https-mirrors works on one machine only; use the run command")
	case o.System == NATS && w.Cells != 1:
		return fmt.Errorf("NATS stands in for one cell, and this workload has %d", w.Cells)
	case o.System == NATS && o.Share != nil:
		return errors.New("NATS runs on one machine only; use the run command")
	case o.Share != nil && o.Share.Hosts.Index(o.Share.Host) < 0:
		return fmt.Errorf("--host %q is not in the list of hosts", o.Share.Host)
	}
	for i, s := range w.Steps {
		switch {
		case o.System == NATS && !slices.Contains(natsOps, s.Op):
			return fmt.Errorf("line %d: NATS cannot run %s; it runs %v", i+2, s.Op, natsOps)
		case o.System == NATS && (s.Attachment != 0 || s.Post != 0):
			return fmt.Errorf("line %d: NATS cannot run attachments or posts", i+2)
		case o.DeviceStore == Memory && slices.Contains(diskOps, s.Op):
			return fmt.Errorf("line %d: %s needs the devices' disks; leave out --device-store memory", i+2, s.Op)
		}
	}
	return o.chooseLinks(w)
}
