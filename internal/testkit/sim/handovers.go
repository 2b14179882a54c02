package sim

import "tideline.example/driftwood/internal/operator/ops"

// noteSettled records that a relay has said, to an operator or a peer, that it has handed on all it held under a version.
func (r *Relay) noteSettled(version uint64) {
	known := r.Net.ByKey[r.Key] // a copy of the relay speaks with the same key
	known.settledUnder = max(known.settledUnder, version)
}

// checkHandOvers holds that nothing but its own word makes an honest relay safe to destroy. It excuses no fault.
func (n *Network) checkHandOvers(s *ops.Survey) {
	for i, state := range s.RemovedRelays() {
		r, removedBy := n.ByKey[state.Key], s.Bundle.Roster.Removed[i].Version
		if state.SafeToDestroy && r.Honest() && r.settledUnder < removedBy {
			n.Failf("%s is called safe to destroy, and has not handed over since version %d removed it", r, removedBy)
		}
	}
}
