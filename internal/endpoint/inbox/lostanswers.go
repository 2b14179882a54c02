package inbox

import (
	"slices"
	"time"
)

// An owner brings an unanswered letter again on each new link, at once. It reminds of a claim only after some seconds on one link,
// since the file may be on its way. So the device itself gives again the answers to claims that went down with its links.
// Its next phone would otherwise be sent those messages a second time.

// A givenAnswer is one to a claim, which may not have arrived yet.
type givenAnswer struct {
	subject
	ways []Way
	due  time.Duration // by when a way that is still open has carried it
}

const mostUnderWay = 256

func (f *Files) noteUnderWay(s subject, ways []Way) {
	in := f.in
	if f.forgetArrived(); len(f.underWay) == mostUnderWay { // the owners' reminders are left for those
		f.underWay = slices.Delete(f.underWay, 0, mostUnderWay/2)
	}
	f.underWay = append(f.underWay, givenAnswer{s, ways, in.env.Now() + f.answerTime()})
	in.env.After(&f.arrival, f.answerTime(), f.forgetArrived)
}

func (f *Files) answerTime() time.Duration { return time.Second + f.in.links.Budget().RetryTimeout() }

func (a givenAnswer) hasOpenWay() bool {
	return slices.ContainsFunc(a.ways, func(way Way) bool { return !way.Closed() })
}

func (f *Files) forgetArrived() {
	f.underWay = slices.DeleteFunc(f.underWay, func(a givenAnswer) bool { return a.due <= f.in.env.Now() && a.hasOpenWay() })
}

// giveLostAnswers follows a new link to an owner.
func (f *Files) giveLostAnswers() {
	f.underWay = slices.DeleteFunc(f.underWay, func(a givenAnswer) bool {
		lost := !a.hasOpenWay()
		if lost {
			f.in.unreported.add(a.subject, 0)
		}
		return lost
	})
}
