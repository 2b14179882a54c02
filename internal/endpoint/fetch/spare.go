package fetch

import "tideline.example/driftwood/internal/protocol/wire"

// Spare is Release for an attachment whose contents the device has in another blob. Its sender hears that the file came.
func (f *Fetcher) Spare(b wire.Blob, pos uint64) {
	if w := f.wants[b]; w != nil {
		f.removeWaiter(w, pos)
		f.settle(w)
	}
	f.shelf.Release(b)
}
