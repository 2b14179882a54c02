package fresh

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
)

// A stay says for what a device that has just started should keep running, though its work is done. One that only ever
// runs short commands has no other time to find a roster.
type stay uint8

const (
	stayForLink   stay = iota // an earlier run has searched lately, so it needs only a relay's welcome, and the time
	stayForVisits             // every relay and mirror must also have had a moment to answer
	stayForSlow               // the last run left before some had answered, so this one gives them longer
	stayOver
)

type linger struct {
	stay       stay
	startedAt  time.Duration
	welcomedAt time.Duration // by the first relay
}

const (
	searchBytes = 8 << 10  // an HTTPS mirror's first answer, and a roll
	rosterBytes = 32 << 10 // a long one
)

func (s *search) startLinger() {
	keeper := s.env.Keeper
	s.startedAt = s.env.Now()
	switch {
	case s.brief && keeper.SearchedWithin(timers.SearchLife) && keeper.Gate().Accept:
	case keeper.SearchUnfinished():
		s.stay = stayForSlow
	case s.brief:
		s.stay = stayForVisits
	}
}

func (s *search) lingering() bool { return s.stay != stayOver && s.env.Now() < s.stayEnd() }

func (s *search) owesVisits() bool {
	return s.stay != stayForLink && (!s.mirrors.checked() || !s.sweep.triedAll())
}

// stayEnd is when the device stops waiting for what it stays for. It is zero if it has that.
func (s *search) stayEnd() time.Duration {
	awaitsTime, expired := s.monitor.AwaitsTime(), !s.env.Keeper.Gate().Accept
	claimed := s.env.Keeper.Storing() || s.sweep.probes.Fetching() || slices.ContainsFunc(s.links.Ranked(), s.links.Ahead)
	if !claimed && !awaitsTime && s.monitor.welcomed() && !s.owesVisits() {
		return 0
	}
	patience, longest, bytes := timers.SearchPatience, timers.LongestSilence, searchBytes
	// Until a connection has opened, a long link looks like none.
	switch connecting := !s.links.Budget().Measured() && s.links.HomeUntried(); {
	case connecting && expired:
		patience = timers.LongestQueue
	case s.stay == stayForSlow && s.owesVisits():
		patience = timers.SecondPatience
	case expired || (connecting && awaitsTime):
		patience = timers.RenewalPatience
	}
	if claimed {
		bytes += rosterBytes // and no more, since the claim may be false
	}
	if claimed || expired {
		longest = timers.LongestSearch
	}
	end := max(s.startedAt, s.welcomedAt) + patience + s.linkDelay(bytes)
	return min(end, max(s.startedAt+longest, s.welcomedAt+timers.SearchPatience))
}

// linkDelay is what the link itself adds to a visit that brings so many bytes.
func (s *search) linkDelay(bytes int) time.Duration {
	budget := s.links.Budget()
	if !budget.Measured() {
		return 0
	}
	return 10*budget.RoundTrip() + 3*s.links.ConnectTime() + linkTime(s.links, bytes)
}

// reviewLinger ends the stay when it is time, and notes for the next run how far this one has come.
func (s *search) reviewLinger() {
	keeper, welcomed := s.env.Keeper, s.monitor.welcomed()
	if !s.brief {
		keeper.NoteUnfinished(s.sweep.overdue() || s.mirrors.any(unpolled))
	}
	if s.stay == stayOver {
		return
	}
	if s.welcomedAt == 0 && welcomed {
		s.welcomedAt = s.env.Now()
	}
	if s.lingering() {
		s.stepBy(s.stayEnd())
		return
	}
	if welcomed {
		cutShort := s.stay == stayForVisits && s.owesVisits()
		if s.stay != stayForLink && !cutShort {
			keeper.NoteSearched(s.env.Now() - s.startedAt)
		}
		if s.stay != stayForLink && s.brief {
			keeper.NoteUnfinished(cutShort)
		}
		s.stay = stayOver
	}
	s.monitor.hooks.Changed()
}
