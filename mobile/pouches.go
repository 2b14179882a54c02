package mobile

import "context"

// A Swap is the outcome of one exchange with a stick.
type Swap struct {
	Online   bool   // the device reached relays, and posted the pouches
	Pouches  int64  // in the file now
	Answered int64  // those of them that two relays have replied to
	Replies  int64  // good ones, that the file held for this device
	Posted   int64  // pouches that the device was online for
	Unposted int64  // those of them that two relays have not replied to; if there are any, swap again before the stick leaves
	Left     int64  // of this device's messages, that stay behind for a later trip
	NewFile  bool   // there was no file to read, as when the stick is not mounted
	Warning  string // about this device's own pouch; empty if all is well
}

// SwapPouches exchanges pouches with a file, which it makes if need be. The call is the same in a camp and in town,
// where it waits for the relays' replies. If it fails, the file stays as it was.
func (d *Device) SwapPouches(path string) (*Swap, error) {
	s, err := d.device.SwapPouchFile(context.Background(), path)
	if err != nil {
		return nil, err
	}
	return &Swap{s.Online, int64(s.Pouches), int64(s.Answered), int64(s.Replies), int64(s.Posted), int64(s.Unposted), int64(s.Left), s.NewFile, s.Warning}, nil
}

// SetCourier says whether the device carries the pouches of its camp, also after a restart.
func (d *Device) SetCourier(on bool) error { return d.device.Camp().SetCourier(on) }

// Pouches says what a device carries for others, and what has become of its own pouch.
type Pouches struct {
	Courier   bool
	Carrying  int64  // pouches, one for each member
	Bytes     int64  // of those and their replies
	Unposted  int64  // those of them that it has yet to offer to each of their relays
	GivenMs   int64  // when a courier or a stick last took this device's pouch, in Unix time; or 0
	RepliedMs int64  // when two relays' replies last came back; or 0
	Warning   string // empty if all is well
}

// Pouches is worth reading again after each event about the status.
func (d *Device) Pouches() (*Pouches, error) {
	status, err := d.device.Status()
	if err != nil {
		return nil, err
	}
	p := status.Pouches
	return &Pouches{p.Courier, int64(p.Carrying), p.Bytes, int64(p.Unposted), max(p.GivenAt.UnixMilli(), 0), max(p.RepliedAt.UnixMilli(), 0), p.Warning}, nil
}
