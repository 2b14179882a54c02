package run

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// parallelJobs is high because most of the lab's chores wait for a disk.
	parallelJobs = 64
	pollEvery    = 20 * time.Millisecond
)

// each runs a job for every item, many at a time, and stops starting them at the first error.
func each[T any](items []T, job func(T) error) error {
	jobs, failed := errgroup.WithContext(context.Background())
	jobs.SetLimit(parallelJobs)
	for _, item := range items {
		if failed.Err() != nil {
			break
		}
		jobs.Go(func() error { return job(item) })
	}
	return jobs.Wait()
}

func sleepUntil(ctx context.Context, t time.Time) error {
	timer := time.NewTimer(time.Until(t))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// until returns when the condition holds.
func until(ctx context.Context, every time.Duration, condition func() bool) error {
	for !condition() {
		if err := sleepUntil(ctx, time.Now().Add(every)); err != nil {
			return err
		}
	}
	return nil
}
