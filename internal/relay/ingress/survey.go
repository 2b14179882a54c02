package ingress

import (
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/timers"
)

// A device that went back wants to know whose mail it has lost. That takes a look through its answers of those days, and
// it asks about many names, so the result is kept for a while. The relay makes and keeps only a few at a time.

const (
	mostSurveyed     = 1 << 16 // names in one survey, which is more than a network has
	mostSurveyAskers = 256
)

// mostSurveys is for all devices together. Only tests change it.
var mostSurveys = 8

type surveyKey struct {
	device  mailbox.Address
	lost    wire.Leap
	partial bool // the relay may have lacked some answers when it began
}

// A survey is a device's last ack of each name's mail, among some serials.
type survey struct {
	surveyKey
	last   map[string]*wire.Answer
	askers []func(*survey) // nil once it is complete
	doneAt time.Duration
}

// withSurvey calls use now or later. It reports false and does nothing if the relay is too busy, so a device must ask again, or be
// answered without the survey.
func (s *session) withSurvey(lost wire.Leap, use func(*survey)) bool {
	in, key, now := s.in, surveyKey{s.address(), lost, !s.in.owner.HasAllAnswers()}, s.in.node.Host.Now()
	in.dropOldSurveys()
	if at := slices.IndexFunc(in.surveys, func(v *survey) bool { return v.surveyKey == key }); at >= 0 {
		return in.surveys[at].ask(use)
	}
	if len(in.surveys) == mostSurveys {
		done := slices.IndexFunc(in.surveys, func(v *survey) bool { return v.askers == nil })
		if done < 0 {
			return false
		}
		in.surveys = slices.Delete(in.surveys, done, done+1)
	}
	busy := slices.ContainsFunc(in.surveys, func(v *survey) bool { return v.device == key.device && v.askers != nil })
	if busy || !s.searches.Take(now, timers.SendersPage, wire.MaxLeaps) {
		return false
	}
	v := &survey{surveyKey: key, last: make(map[string]*wire.Answer), askers: []func(*survey){use}}
	in.surveys = append(in.surveys, v)
	in.mail.EachAnswerWithin(key.device, lost, v.note, func() {
		askers := v.askers
		v.askers, v.doneAt = nil, in.node.Host.Now()
		for _, use := range askers {
			use(v)
		}
	})
	return true
}

func (in *Ingress) dropOldSurveys() {
	now := in.node.Host.Now()
	in.surveys = slices.DeleteFunc(in.surveys, func(v *survey) bool { return v.askers == nil && now-v.doneAt > timers.SurveyLife })
}

func (v *survey) ask(use func(*survey)) bool {
	switch {
	case v.askers == nil:
		use(v)
	case len(v.askers) < mostSurveyAskers:
		v.askers = append(v.askers, use)
	default:
		return false
	}
	return true
}

func (v *survey) note(a *wire.Answer) {
	if a.Kind != wire.Acked || a.Ref.ID.IsMark() {
		return
	}
	if known := v.last[a.From]; (known == nil && len(v.last) < mostSurveyed) || (known != nil && known.Serial < a.Serial) {
		v.last[a.From] = a
	}
}

// page lists the first few names after one.
func (v *survey) page(after string) (items []wire.Sender) {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(v.last)), func(name string) bool { return name <= after })
	slices.Sort(names)
	for _, name := range names[:min(len(names), wire.MaxSenders)] {
		items = append(items, wire.Sender{From: name, Answer: v.last[name]})
	}
	return items
}
