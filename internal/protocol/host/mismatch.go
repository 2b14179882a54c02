package host

import "errors"

// A Mismatch is why a dial fails when the two programs have no version of the protocol in common. The peer has
// not proved its key by then, so it is only something to tell the user.
type Mismatch uint8

const (
	NoMismatch Mismatch = iota
	PeerTooOld
	PeerTooNew
)

func (m Mismatch) Error() string {
	return [...]string{PeerTooOld: "the other program is too old", PeerTooNew: "this program is too old"}[m]
}

// MismatchOf is NoMismatch for any other error.
func MismatchOf(err error) Mismatch {
	m, _ := errors.AsType[Mismatch](err)
	return m
}
