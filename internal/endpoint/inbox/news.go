package inbox

import "slices"

// HoldsNews reports whether a short text may be among the letters that have come and are not taken yet, whatever they wait for.
func (in *Inbox) HoldsNews() bool {
	for _, q := range in.queues {
		if slices.ContainsFunc(q.letters, in.mayHoldNews) {
			return true
		}
	}
	return false
}
