package run

import (
	"context"
	"fmt"
	"strings"
	"time"

	"tideline.example/driftwood/internal/lab/run/plan"
)

const (
	progressEvery = 5 * time.Second
	// Reading the traces of a larger run while it goes on would disturb what it measures.
	countedSends = 50_000
	countedPacks = 500
	// narratedSteps is how many steps are told in each progressEvery.
	narratedSteps = 12
)

// showProgress returns when the workload is over.
func (s *share) showProgress(ctx context.Context, l *ledger) error {
	s.say("running %q: %d sends in %v", s.plan.Name, len(s.plan.Sends), s.plan.SettleAt)
	counted := len(s.packs) > 0 && len(s.packs) <= countedPacks && len(s.plan.Sends) <= countedSends
	for t := s.elapsed().Truncate(progressEvery) + progressEvery; t < s.plan.SettleAt; t += progressEvery {
		if err := s.sleepUntil(ctx, t); err != nil {
			return err
		}
		if state := s.service.state(); !state.settled && state.holdups != "" {
			s.say("roster %d is not settled (%s)", state.version, state.holdups)
		}
		if !counted {
			s.say("%d%% of the workload is done", 100*t/s.plan.SettleAt)
			continue
		}
		if err := l.update(); err != nil {
			return err
		}
		s.say("%d sent, %d saved, %d received", l.sent, l.saved, l.received)
	}
	return s.sleepUntil(ctx, s.plan.SettleAt)
}

// narrate tells of the steps as they fall due. The operator tells of those that publish.
func (s *share) narrate(ctx context.Context) error {
	told, resumed := map[time.Duration]int{}, s.elapsed()-time.Second
	for _, step := range s.plan.Steps {
		period := step.At().Truncate(progressEvery)
		if step.Step.Op.Publishes() || step.At() < resumed || told[period] == narratedSteps {
			continue
		}
		if err := s.sleepUntil(ctx, step.At()); err != nil {
			return err
		}
		told[period]++
		s.say("%s", describe(step))
	}
	return nil
}

func describe(step *plan.Step) string {
	words := []string{string(step.Step.Op)}
	if step.RelayName != "" {
		words = append(words, step.RelayName)
	}
	if step.Step.Cell != nil {
		words = append(words, step.RelayNames...)
	}
	words = append(words, step.Step.Modes...)
	switch n := len(step.DeviceList); {
	case n == 1:
		words = append(words, fmt.Sprintf("(device %d)", step.DeviceList[0]))
	case n > 1:
		words = append(words, fmt.Sprintf("(%d devices)", n))
	}
	return strings.Join(words, " ")
}

func describeWait(gaveUp bool, owed, behind int, state serviceState) string {
	var what []string
	if owed > 0 {
		what = append(what, fmt.Sprintf("%d messages", owed))
	}
	if behind > 0 {
		what = append(what, fmt.Sprintf("%d devices to get roster %d", behind, state.version))
	}
	if !state.published {
		what = append(what, "a roster to be published")
	}
	if !state.settled {
		what = append(what, fmt.Sprintf("roster %d to be settled (%s)", state.version, state.holdups))
	}
	if gaveUp {
		return "gave up waiting for " + strings.Join(what, ", ")
	}
	return "waiting for " + strings.Join(what, ", ")
}
