package mobile

// Lend lets the members of the device's camp reach the relays through it, for up to so many bytes a day. Zero stops that.
// Ask the phone's owner first, since she pays. It goes on after a restart, and works only while the app runs.
func (d *Device) Lend(bytesADay int64) error { return d.device.Lend(bytesADay) }

// Lending is the daily Cap, which is zero unless the device lends, and the bytes that were Used today.
type Lending struct {
	Cap, Used int64
	borrowers []*Borrower
}

// A Borrower is a member, and the bytes that she has used today.
type Borrower struct {
	Name string
	Used int64
}

// Len is how many have borrowed today.
func (l *Lending) Len() int64 { return int64(len(l.borrowers)) }

// At returns one, from 0, or nil past the last.
func (l *Lending) At(index int64) *Borrower { return at(l.borrowers, index) }

// Lending says who has used how much of the device's uplink today.
func (d *Device) Lending() *Lending {
	lent := d.device.Lending()
	l := &Lending{Cap: lent.Cap, Used: lent.Used}
	for _, b := range lent.Borrowers {
		l.borrowers = append(l.borrowers, &Borrower{b.Name, b.Used})
	}
	return l
}
