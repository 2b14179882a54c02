package team

// Any enrolled phone can found a team and send its changes to anyone, and they travel compressed. So their bytes on the
// link say nothing of what they cost a device. These bounds are on all of a team's changes together.
const (
	// If cuts do not keep a history below this share of the bounds, managers stop adding. That leaves room to remove everyone.
	fullest = 7.0 / 8

	maxChanges = 8000
	maxSize    = 4 << 20
	// An edit can take one byte, so edits are counted too. Those of real names reach half of maxSize first.
	maxEdits = 400_000
	// Managers who add at the same time can pass the limits that each of them keeps.
	maxListed, maxAppointed = 4 * MaxMembers, 4 * MaxManagers
	// maxSigners bounds the names that a device must look up.
	maxSigners = 256
	// maxSteps bounds how often a merge compares two changes.
	maxSteps = 1 << 24
	// maxFarewell bounds the bytes that someone who is out keeps of a team.
	maxFarewell = 256 << 10
)

// Weight is about how many bytes of memory the change takes in a list.
func (c *Change) Weight() int {
	const ofAChange, ofAnEdit = 1024, 128
	c.Hash()
	return ofAChange + c.size + ofAnEdit*len(c.Edits)
}

// Weight is that of all the list's changes.
func (l *List) Weight() (weight int) {
	for _, c := range l.Changes {
		weight += c.Weight()
	}
	return weight
}

// Work is about what it takes to read and check some changes, in steps of a few nanoseconds.
func Work(changes []*Change) (work int) {
	const ofASignature = 1 << 12
	for _, c := range changes {
		work += ofASignature + c.Weight()/4
	}
	return work
}

// Work is about what the merge took, in the same steps.
func (l *List) Work() int { return l.mergeSteps + l.Weight()/4 }

// Fits reports whether the list is within the bounds. One that is not may be unfinished, and must not be used.
func (l *List) Fits() bool {
	return !l.unfinished && len(l.Members) <= maxListed && len(l.Managers) <= maxAppointed
}

// withinBounds is the part of Fits that needs no merge, for so many times the bounds.
func withinBounds(changes map[Hash]*Change, times int) bool {
	size, edits, signers := 0, 0, make(map[string]bool)
	for _, c := range changes {
		size, edits, signers[c.Signer()] = size+c.size, edits+len(c.Edits), true
	}
	return len(changes) <= times*maxChanges && size <= times*maxSize && edits <= times*maxEdits && len(signers) <= maxSigners
}

// fullness is the largest share that some changes take of any bound.
func fullness(changes []*Change) float64 {
	size, edits := 0, 0
	for _, c := range changes {
		size, edits = size+c.size, edits+len(c.Edits)
	}
	return max(float64(len(changes))/maxChanges, float64(size)/maxSize, float64(edits)/maxEdits)
}

func (l *List) fullness() float64 { return max(fullness(l.Changes), float64(l.mergeSteps)/maxSteps) }
