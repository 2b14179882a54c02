package people

import (
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
)

// A cell that hears from no other may lack a new device, and says so. Its word finds the devices that it has, and ends the wait
// for a message that one of them has taken, as a neighbour's ack does in a camp. But the mail stays unchecked: it is not saved, and
// goes to any device that a later answer shows.

// apart is the state of the questions that are repeated for such mail.
type apart struct {
	tries int // since the last word of a cell that was not apart
	alarm host.Alarm
}

// hearApart is hear for such a cell's word.
func (s *Set) hearApart(of string, asked moment) {
	s.noteAnswered(of, asked)
	u := s.checks.byAddress[of]
	if u == nil {
		return
	}
	if upTo := min(asked.pos, u.last); upTo > u.heardApart && upTo >= u.from && s.isCaughtUp(of) {
		s.env.Store.Sync(func() { // with the copies
			from := max(u.heardApart+1, u.shownFrom)
			u.heardApart = max(u.heardApart, upTo)
			s.followCheck(of, u, from, upTo)
		})
	}
	const first = time.Second
	s.apart.alarm.NoLater(s.env.Host, s.env.Now()+pace.Backoff(first, s.apart.tries, routineGap), s.askPastApart)
}

// askPastApart slows down to the pace and the share of routine questions.
func (s *Set) askPastApart() {
	const promptTries = 5
	h := prompt
	if s.apart.tries++; s.apart.tries > promptTries {
		h = routine
	}
	for _, of := range slices.Sorted(maps.Keys(s.checks.byAddress)) {
		if u := s.checks.byAddress[of]; u.from <= u.last && (u.heardApart >= u.from || u.asked >= u.from) {
			s.want(of, h)
		}
	}
}

// OtherCellAnswers follows a sign that the next answer may not be apart.
func (s *Set) OtherCellAnswers() {
	if s.apart.tries > 0 {
		s.apart.tries = 0
		s.askPastApart()
	}
}
