package mailbox

import (
	"encoding/binary"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// recentAnswers knows which ids were answered in the last round or two of housekeeping. So the store can tell,
// without the disk, that a letter which was sealed just now has no answer yet.
type recentAnswers struct {
	young, old answeredSince
}

type answeredSince struct {
	since wire.Date
	ids   map[uint64]struct{} // two that collide cost only a read
}

// clockSlack is how far a letter's date may be ahead of the moment of its sealing.
const clockSlack = 2 * time.Second

func (r *recentAnswers) begin(now wire.Date) {
	r.young = answeredSince{since: now, ids: make(map[uint64]struct{})}
	r.old = answeredSince{since: now}
}

func (r *recentAnswers) rotate(now wire.Date) {
	r.old, r.young = r.young, answeredSince{since: now, ids: make(map[uint64]struct{})}
}

func recentKey(name nameHash, id wire.ID) uint64 {
	return binary.LittleEndian.Uint64(name[:]) ^ binary.LittleEndian.Uint64(id[:])
}

func (r *recentAnswers) note(name nameHash, id wire.ID) {
	r.young.ids[recentKey(name, id)] = struct{}{}
}

// lacks reports whether a letter is so new that its answer would be here, and is not.
func (r *recentAnswers) lacks(name nameHash, ref wire.Ref) bool {
	key := recentKey(name, ref.ID)
	_, young := r.young.ids[key]
	_, old := r.old.ids[key]
	return !young && !old && ref.Date >= r.old.since.Add(clockSlack) && !r.isFarAhead(ref.Date)
}

// isFarAhead reports whether a date says nothing of when its letter was sealed.
func (r *recentAnswers) isFarAhead(date wire.Date) bool { return date > r.young.since.Add(time.Hour) }
