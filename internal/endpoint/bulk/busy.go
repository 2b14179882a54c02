package bulk

import "slices"

// Busy reports whether a relay has, or may have, more of a blob that is being fetched.
func (x *Downloader) Busy() bool {
	return slices.ContainsFunc(x.running, func(d *download) bool { return !d.dry() })
}
