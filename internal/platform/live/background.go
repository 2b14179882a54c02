package live

import (
	"runtime"

	"tideline.example/driftwood/internal/protocol/host"
)

// Past this many waiting jobs, a link whose frames add more is read more slowly.
const crowdedJobs = 4096

var maxWorkers = [host.Lanes]int{
	// One more than can compute at once, and at least two, so that a job that waits for the disk
	// holds up no other.
	host.CommonLane: min(runtime.GOMAXPROCS(0), 16) + 1,
	// A roster's check, its save, and a check of records.
	host.TrustLane: 3,
	host.FileLane:  8,
}

type job struct{ work, done func() }

// jobs are those of one lane.
type jobs struct {
	queue   []job
	workers int
}

// Background implements host.Host.
func (h *Host) Background(work, done func()) { h.InLane(host.CommonLane, work, done) }

// InLane implements host.Host. Workers exist only while there is work.
func (h *Host) InLane(lane host.Lane, work, done func()) {
	jobs := &h.jobs[lane]
	if jobs.workers == maxWorkers[lane] {
		jobs.queue = append(jobs.queue, job{work, done})
		return
	}
	jobs.workers++
	h.running.Go(func() { h.work(jobs, job{work, done}) })
}

func (h *Host) waitingJobs() int { return len(h.jobs[host.CommonLane].queue) }

func (h *Host) work(jobs *jobs, j job) {
	for more := true; more; {
		j.work()
		if !h.enter() {
			return
		}
		if j.done != nil {
			j.done()
		}
		more = len(jobs.queue) > 0
		if more {
			j, jobs.queue[0] = jobs.queue[0], job{}
			jobs.queue = jobs.queue[1:]
		} else {
			jobs.workers--
		}
		h.leave()
	}
}
