package fetch

import (
	"container/list"

	"tideline.example/driftwood/internal/protocol/host"
)

// A sender can name any number of files, and never upload them. Asking for each would cost the link dearly at every start.
// So only mostAsked of one sender's are asked for at a time. The others wait for a place, unless an owner says that
// it has them, or the user asks for them.

// mostAsked is as many as a sender can stage.
const mostAsked = 1024

// A sender is the wants that one name was the first to name.
type sender struct {
	asked   int
	line    list.List // of the wants that wait for a place
	filling host.Alarm
}

func (f *Fetcher) isCrowdedOut(w *want) bool {
	s := f.senders[w.from]
	return s != nil && s.asked >= mostAsked && !w.asked && !w.noticed && !w.urged && !w.isBody()
}

// seat notes whether a want is asked for, waits for a place, or neither.
func (f *Fetcher) seat(w *want, why wait) {
	s := f.senders[w.from]
	if s == nil {
		s = new(sender)
		f.senders[w.from] = s
	}
	if w.asked {
		s.asked--
	}
	if w.asked = why == fetching; w.asked {
		s.asked++
	}
	if why == crowdedOut && w.place == nil {
		w.place = s.line.PushBack(w)
	} else if why != crowdedOut && w.place != nil {
		s.line.Remove(w.place)
		w.place = nil
	}
	if s.asked+s.line.Len() == 0 {
		delete(f.senders, w.from)
	}
	if s.asked < mostAsked && s.line.Len() > 0 {
		s.filling.NoLater(f.env.Host, f.env.Now(), func() {
			if next := s.line.Front(); next != nil {
				f.review(next.Value.(*want))
			}
		})
	}
}
