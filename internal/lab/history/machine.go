package history

// Hardware is a machine of a run, and what runs on it.
type Hardware struct {
	Roles   string   `json:"roles"`
	Cores   int      `json:"cores"`
	Relays  []string `json:"relays,omitempty"`
	Devices []int    `json:"devices,omitempty"`
}

// Usage is what a machine has done since it booted. Times are milliseconds, and those of the processor are summed over
// its cores.
type Usage struct {
	User     int64 `json:"user"`
	Kernel   int64 `json:"kernel"`
	DiskWait int64 `json:"disk_wait"`
	Stolen   int64 `json:"stolen"` // by other tenants of a virtual machine's host
	Idle     int64 `json:"idle"`

	DiskBusy int64 `json:"disk_busy"` // of the disk that has been busiest
	Packets  int64 `json:"packets"`   // sent and received, on the interface that has carried most
	Bytes    int64 `json:"bytes"`
}
