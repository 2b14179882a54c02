package wire

// Loan asks a member of a camp for the use of its uplink, or answers with the way to its gate.
type Loan struct {
	Asks bool
	Port uint64 // at the member's own address
	Path string // a secret of this borrower's
	Pin  string // names the gate's TLS key
}

func (f *Loan) Code(c *Coder) {
	const longest = 64
	c.Flags(&f.Asks)
	c.Uint(&f.Port)
	c.String(&f.Path, longest)
	c.String(&f.Pin, longest)
}
