package teams

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A want is a newer list that someone claims to hold. It lasts until it is met, since a question or its
// answer may be dropped. It is stored, because a command may not run for as long as it has to wait.
type want struct {
	ref   team.Ref
	from  string
	dueMs int64
	asked uint64 // how often
}

func (w *want) Code(c *wire.Coder) {
	w.ref.Code(c)
	c.Name(&w.from)
	c.Count(&w.dueMs)
	if c.More() {
		c.Uint(&w.asked)
	}
}

// anyList is the version of a want that whatever list a member holds will meet.
const anyList uint64 = math.MaxUint64

// mayBeOld comes with a list in place of a question's number, if its sender has a doubt of that list herself. No question has it.
const mayBeOld = 1

// patience is the longest that the want waits before it is next asked for.
func (w *want) patience() time.Duration {
	if w.asked == 0 {
		return 3 * askAfter
	}
	return min(askAfter<<min(w.asked, 16), longestAsk)
}

func (s *Set) isMet(w *want, h *held) bool {
	if w.ref.Version == anyList || w.ref.Serial == anyList { // release 2 marked the serial
		return !s.needsAnyList(h) && (h.open() || h.state != report.Accepted)
	}
	return !h.behind(w.ref) && !h.unsure
}

// needsAnyList reports whether posts wait for another's list, even if that is the same as this device's.
func (s *Set) needsAnyList(h *held) bool { return h.unsure || s.isAskingWitnesses(h) }

func (w *want) key() []byte {
	return append(rows.NamePrefix(rows.WantTable, w.from), w.ref.String()...)
}

// WentBack follows a restore. Any list may be old by now.
func (s *Set) WentBack() {
	s.noteLoss(loss(s.nowMs()))
	// News that comes later is of another copy that has run since. What the user did before that was not done by an old list.
	atStart := !s.hooks.Inbox().Greeted
	for _, h := range s.all() {
		if h.list.Changes == nil {
			continue
		}
		if atStart && h.setUngreeted != 0 && h.open() && s.manages(h) { // her list is to stand, but not against what was added after it
			s.publishOrLog(h, h.list, team.Update{}, h.setUngreeted)
		}
		h.setUngreeted, h.dismissedBlind = 0, h.dismissedBlind || (atStart && h.hasDismissed)
		s.mistrust(h)
	}
}

// mistrust holds posts back until one of the managers or of a few members has answered with the present list.
func (s *Set) mistrust(h *held) {
	h.unsure, h.question = true, 0
	s.store(h)
	others := h.list.Others(s.self())
	for i := range min(len(others), len(h.list.Managers)+hinters) {
		if !h.list.Manages(others[i]) { // they come first
			pick := i + int(s.env.Chance.Uint64N(uint64(len(others)-i)))
			others[i], others[pick] = others[pick], others[i]
		}
		s.want(team.Ref{ID: h.ref.ID, Version: anyList}, others[i], time.Duration(i)*time.Millisecond)
	}
}

func (s *Set) wants() (all []want) {
	for _, w := range record.Values[want](s.env.Store, []byte{rows.WantTable}, nil) {
		all = append(all, *w)
	}
	return all
}

// want notes whom to ask. Each claimant has a row, so one who lies about its list delays no other.
func (s *Set) want(ref team.Ref, from string, wait time.Duration) {
	w := want{ref: ref, from: from, dueMs: s.nowMs() + wait.Milliseconds()}
	var earlier want
	if record.Get(s.env.Store, w.key(), &earlier) {
		switch {
		case ref.Version == anyList:
		case earlier.ref.Version == anyList && !s.isMet(&earlier, s.get(ref.ID)) && earlier.asked == 0:
			return
		case earlier.asked == 0 && earlier.ref.Version != anyList: // one question will do, for the higher version and at the earlier time
			w.dueMs = min(w.dueMs, earlier.dueMs)
			if ref.Serial == earlier.ref.Serial {
				w.ref.Version = max(ref.Version, earlier.ref.Version)
			}
		}
	} else if ref.Version != anyList && !s.mayWant(from) {
		return
	}
	record.Put(s.env.Store, w.key(), &w)
	s.nextAsk.NoLater(s.env.Host, s.env.Now()+wait, s.askIfDue)
}

// mayWant bounds what others can make the device store. If need be, the claim that has been asked for most often makes way.
func (s *Set) mayWant(from string) bool {
	rivals := slices.DeleteFunc(s.wants(), func(w want) bool { return w.ref.Version == anyList })
	if own := slices.DeleteFunc(slices.Clone(rivals), func(w want) bool { return w.from != from }); len(own) >= mostWantsOfOne {
		rivals = own
	} else if len(rivals) < mostWants {
		return true
	}
	stalest := slices.MaxFunc(rivals, func(a, b want) int { return cmp.Compare(a.asked, b.asked) })
	if stalest.asked > 0 {
		s.env.Store.Delete(stalest.key())
	}
	return stalest.asked > 0
}

func (s *Set) isWanted(id team.ID, from string) bool {
	return s.env.Store.Get((&want{ref: team.Ref{ID: id}, from: from}).key()) != nil
}

func (s *Set) nowMs() int64 { return max(s.env.Keeper.Now().UnixMilli(), 0) }

// askDelay is for a list that a post has named.
func (s *Set) askDelay(h *held, poster string) time.Duration {
	if slices.Equal(h.list.Managers, []string{poster}) || slices.Equal(h.list.Managers, []string{s.device()}) { // no copy can be on its way
		return 0
	}
	return askAfter + time.Duration(s.env.Chance.Uint64N(uint64(2*askAfter)))
}

// askIfDue asks one claimant at a time for each team, so that a list mostly comes down once.
func (s *Set) askIfDue() {
	now := s.nowMs()
	wants := s.wants()
	slices.SortStableFunc(wants, func(a, b want) int { return cmp.Compare(a.dueMs, b.dueMs) })
	for _, w := range wants {
		h := s.get(w.ref.ID)
		wait := time.Duration(w.dueMs-now) * time.Millisecond
		switch {
		case s.isMet(&w, h):
			s.env.Store.Delete(w.key())
		case s.env.Now() < s.awaited[w.ref.ID] && !h.unsure && w.ref.Version != anyList: // posts wait for that answer
			s.nextAsk.NoLater(s.env.Host, s.awaited[w.ref.ID], s.askIfDue)
		case wait > 0 && wait <= w.patience(): // a longer one is from a clock that was wrong
			s.nextAsk.NoLater(s.env.Host, s.env.Now()+wait, s.askIfDue)
		case s.outbox.MayAccept(0, 1) != nil:
			s.nextAsk.NoLater(s.env.Host, s.env.Now()+askRetry, s.askIfDue)
		default:
			s.ask(h, &w)
		}
	}
}

func (s *Set) ask(h *held, w *want) {
	ref := h.ref
	if s.needsAnyList(h) {
		ref.Version = 0
	}
	// A question that is still on its way needs no second.
	if (w.asked == 0 || !s.outbox.Owes(w.from)) && s.maySayOften(saying{to: w.from, ref: ref, asks: true}, mostAnswers) {
		s.tellNumbered(ref, nil, s.questionOf(h), w.from)
		maps.DeleteFunc(s.awaited, func(_ team.ID, until time.Duration) bool { return until <= s.env.Now() })
		s.awaited[ref.ID] = s.env.Now() + askAfter
	}
	w.asked++
	w.dueMs = s.nowMs() + w.patience().Milliseconds()
	record.Put(s.env.Store, w.key(), w)
	s.nextAsk.NoLater(s.env.Host, s.env.Now()+w.patience(), s.askIfDue)
}

// questionOf returns the number with which the device asks for a list, or zero if any list will do.
func (s *Set) questionOf(h *held) uint64 {
	if !h.unsure {
		return 0
	}
	if h.question == 0 {
		var drawn [8]byte
		s.env.Host.Random(drawn[:])
		h.question = max(binary.BigEndian.Uint64(drawn[:]), mayBeOld+1)
		s.store(h)
	}
	return h.question
}

// hearWholeList follows a member's list that the device takes, and reports whether that has ended the doubt which follows a restore.
// Only an answer to a question asked since then does. Any other list may have waited from before a removal that the lost store took.
func (s *Set) hearWholeList(h *held, n *news) (ended bool) {
	if n.question != 0 && n.question == h.question {
		ended, h.unsure, h.forgetful, h.hearsay = h.unsure || h.forgetful, false, false, false
	} else if h.unsure && !s.isWanted(h.ref.ID, n.from) { // those who were asked first may all have left
		s.want(team.Ref{ID: h.ref.ID, Version: anyList}, n.from, 0)
	}
	return ended
}

// Ask is for a caller that waits for a list, when the device may just have become able to send.
func (s *Set) Ask() { s.askIfDue() }

// noteGuide remembers someone who has written to a team that was left, since its managers may all go. The first few stay,
// so that strangers cannot push those managers out.
func (s *Set) noteGuide(h *held, name string) {
	if !slices.Contains(h.guides, name) {
		if len(h.guides) >= team.MaxManagers+hinters {
			h.guides = slices.Delete(h.guides, team.MaxManagers, team.MaxManagers+1)
		}
		h.guides = append(h.guides, name)
		s.store(h)
	}
}

// askGuides asks for the list of a team that was left. Release 3.0.0 kept no guides, so the founder is one.
func (s *Set) askGuides(h *held) {
	guides := h.guides
	if !slices.Contains(guides, h.ref.Founder) {
		guides = append(slices.Clone(guides), h.ref.Founder)
	}
	for _, name := range guides {
		if name != s.self() {
			s.want(team.Ref{ID: h.ref.ID, Version: anyList}, name, 0)
		}
	}
	s.askIfDue()
}
