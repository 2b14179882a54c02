package mesh

import "tideline.example/driftwood/roster"

// A relay acts on a roster only once it is stored (rule 3), which a failing disk can put off for ever. It
// need not wait for that to stop talking to the relays that the roster burns.

func (m *Mesh) shuns(key roster.Key) bool {
	newest := m.node.Keeper.Newest().Roster
	if newest == m.node.Roster() {
		return false
	}
	_, _, seated := m.node.Roster().Find(key)
	_, _, stays := newest.Find(key)
	return seated && !stays
}

// Shun closes the links to the peers that lose their seats by a roster which is not stored yet.
func (m *Mesh) Shun() {
	for _, p := range m.peers {
		if m.shuns(p.listed.Key) {
			m.HangUp(p.direct, p.detour, m.callers[p.listed.Key])
		}
	}
}
