//go:build linux

package main

import (
	"slices"
	"time"
)

// An absence is a time for which a relay lacked its volume. It first ran without it at started.
type absence struct {
	relay                string
	from, started, until time.Time
}

func (j *judgement) judgeVolumes() {
	var all []absence
	for relay, s := range j.stories {
		moves := s[volume]
		for i, r := range moves {
			start := slices.IndexFunc(s[up], func(u record) bool { return u.At.After(r.At) })
			if r.State == unmount && start >= 0 && i+1 < len(moves) {
				all = append(all, absence{relay, r.At, s[up][start].At, moves[i+1].At})
			}
		}
		if len(moves) > 0 && moves[len(moves)-1].State == mount && len(s[searched]) > 0 {
			j.expect(diskMerged, s[searched][0].State == "", "%s has its volume again, and its other disk is not merged", relay)
		}
	}
	seats := j.rosters[0].Seats
	for _, a := range all {
		for _, b := range all {
			// Each lost its volume before the other could refill it.
			if a.relay < b.relay && seats[a.relay] == seats[b.relay] && a.from.Before(b.started) && b.from.Before(a.started) {
				j.judgeJointLoss(a, b)
			}
		}
	}
}

func (j *judgement) judgeJointLoss(a, b absence) {
	for _, v := range j.stories[""][verdicts] {
		if v.Began.After(a.started) && v.Began.After(b.started) && v.At.Before(a.until) && v.At.Before(b.until) {
			j.expect(lossHoldsUp, !slices.Contains(v.Relays, a.relay), "the cell of %s and %s was called safe at %s", a.relay, b.relay, v.At)
		}
	}
}
