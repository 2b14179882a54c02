package run

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"tideline.example/driftwood/internal/lab/run/child"
	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/lab/run/proc"
	"tideline.example/driftwood/internal/lab/system"
)

const (
	// setUpPatience is how long a run on one machine waits for a stage that shows no progress.
	setUpPatience = 2 * time.Minute
	// Devices start at a pace before t = 0, so that setting up is no storm of its own.
	startsPerMachine = 200 // a second
	startsPerCell    = 250
	// startNotice is the time between choosing t = 0 and t = 0, for each child to be told.
	startNotice         = 100 * time.Millisecond
	startNoticePerChild = 200 * time.Microsecond
)

func (s *share) addMembers() {
	for _, relay := range s.plan.Relays {
		if relay.Host != s.host {
			continue
		}
		m := s.newMember(relay.Name, relay.Name, relay.Actions)
		m.relay = relay
		m.command = func(modes []string) (system.Command, error) { return s.service.command(m, modes) }
		s.relays = append(s.relays, m)
	}
	for _, pack := range s.plan.Packs {
		if pack.Host != s.host {
			continue
		}
		m := s.newMember(pack.Name, "devices", pack.Actions)
		m.pack = pack
		m.job = &child.PackJob{
			Devices: pack.Devices, Cues: pack.Cues, Gossip: pack.Gossip, Camp: s.plan.Camp, OwnSources: s.OwnSources,
			Files: filepath.Join(s.work, pack.Name),
			// Any of several machines may lose power at any time.
			MayCrash: plan.Includes(pack.Actions, plan.Kill) || s.Share != nil && s.DeviceStore == Disk,
		}
		m.command = func([]string) (system.Command, error) { return s.packCommand(m) }
		s.packs = append(s.packs, m)
	}
	s.weighPacks()
}

func (s *share) newMember(name, log string, actions []plan.Action) *member {
	return &member{share: s, name: name, actions: actions, disk: filepath.Join(s.disks, name), log: filepath.Join(s.logs, log+".log")}
}

func (s *share) packCommand(m *member) (system.Command, error) {
	m.job.End = plan.First(m.actions[m.next:], plan.Kill, plan.Rewind, plan.Destroy)
	command, err := s.childCommand(m.name, m.measured(child.Job{Pack: m.job}))
	command.Env = []string{fmt.Sprint("GOMAXPROCS=", s.coresFor(m))}
	if s.HTTPSMirrors > 0 {
		command.Env = append(command.Env, "SSL_CERT_FILE="+s.certificatePath())
	}
	return command, err
}

// coresFor gives a pack more cores than its part of the devices or of the traffic needs. Real
// devices do not wait for each other, and a busy one must not wait for its pack.
func (s *share) coresFor(m *member) int {
	all := runtime.GOMAXPROCS(0)
	return min(len(m.pack.Devices), all, max(2, 2*all/len(s.packs), int(3*float64(all)*m.traffic)))
}

// weighPacks finds each pack's part of what this machine's devices send and receive.
func (s *share) weighPacks() {
	byDevice, total := make([]int, s.plan.Devices), 1
	for _, send := range s.plan.Sends {
		byDevice[send.From]++
		byDevice[send.To]++
	}
	for _, m := range s.packs {
		for _, device := range m.pack.Devices {
			m.traffic += float64(byDevice[device])
			total += byDevice[device]
		}
	}
	for _, m := range s.packs {
		m.traffic /= float64(total)
	}
}

// relay returns this machine's member for a relay, or nil.
func (s *share) relay(r *plan.Relay) *member {
	if i := slices.IndexFunc(s.relays, func(m *member) bool { return m.relay == r }); i >= 0 {
		return s.relays[i]
	}
	return nil
}

// local returns this machine's members among the relays.
func (s *share) local(relays []*plan.Relay) (members []*member) {
	for _, r := range relays {
		if m := s.relay(r); m != nil {
			members = append(members, m)
		}
	}
	return members
}

// prepare writes keys and schedules, unless the folders already hold them for this very run.
func (s *share) prepare(ctx context.Context) error {
	posts := map[*plan.Pack][]child.PostCopy{}
	schedules, packOf := map[*plan.Pack][]byte{}, s.plan.PackOf()
	for _, send := range s.plan.Sends {
		if pack := packOf[send.From]; pack.Host == s.host {
			schedules[pack] = child.AppendSend(schedules[pack], send)
		}
		if send.Copies > 1 {
			posts[packOf[send.To]] = append(posts[packOf[send.To]], child.PostCopy{First: send.First, To: send.To, ID: send.ID})
		}
	}
	sum := sha256.New()
	fmt.Fprintln(sum, s.plan.Header, len(s.plan.Sends), len(s.plan.Steps), s.plan.Hosts, s.plan.Seed, s.host, s.Flags, s.disks)
	for _, m := range s.packs {
		m.job.Posts = posts[m.pack]
		sum.Write(schedules[m.pack])
	}
	prepared, begun := fmt.Sprintf("prepared-%x", sum.Sum(nil)[:8]), s.begunNote()
	earlier, _ := filepath.Glob(s.note("begun-*"))
	if s.noted(prepared) && (len(earlier) == 0 || s.noted(begun)) {
		return nil
	}
	if err := s.empty(); err != nil {
		return err
	}
	return s.once(prepared, func() error {
		return errors.Join(
			each(s.packs, func(m *member) error { return os.WriteFile(m.job.Schedule(), schedules[m.pack], 0o600) }),
			s.service.prepare(ctx),
		)
	})
}

func (s *share) begunNote() string { return fmt.Sprint("begun-", s.startTime().UnixMicro()) }

// setUp brings the share to the point where only t = 0 is awaited.
func (s *share) setUp(ctx context.Context) error {
	s.report.Resumed = s.noted(s.begunNote())
	if s.report.Resumed {
		if s.DeviceStore == Memory && len(s.packs) > 0 && s.elapsed() > 0 {
			return errors.New("these devices kept no disk, so their share cannot be started again; start a new run")
		}
		s.say("going on from what is in %s", s.disks)
	}
	if err := errors.Join(s.once(s.begunNote(), func() error { return nil }), s.pin()); err != nil {
		return err
	}
	if err := s.service.start(ctx); err != nil {
		return err
	}
	if err := s.startDevices(ctx); err != nil {
		return err
	}
	s.report.SetUpSeconds = time.Since(s.began).Seconds()
	if s.Share != nil {
		s.say("ready; t = 0 is at %s", s.Share.Start.Format(time.RFC3339))
		return nil
	}
	members := slices.Concat(s.packs, s.relays)
	start := time.Now().Add(startNotice + time.Duration(len(members))*startNoticePerChild).Truncate(time.Microsecond)
	s.start.Store(&start)
	for _, m := range members {
		if p := m.running(); p != nil {
			p.Tell(child.StartLine(start))
		}
	}
	return nil
}

func (s *share) startDevices(ctx context.Context) error {
	if len(s.packs) == 0 {
		return nil
	}
	s.say("starting %d devices in %d processes", s.deviceCount(), len(s.packs))
	gap := s.startGap()
	pace := rate.NewLimiter(rate.Every(gap), s.DevicesPerProcess)
	err := each(s.packs, func(m *member) error {
		if s.Share != nil && s.Share.Rush.Span > 0 {
			m.job.From, m.job.Gap = s.Share.Start.Add(-s.Share.Rush.Before), s.Share.Rush.Span/time.Duration(len(m.pack.Devices))
		} else if s.Share != nil && s.elapsed() < 0 {
			m.job.Gap = gap
			if err := pace.WaitN(ctx, len(m.pack.Devices)); err != nil {
				return errors.Join(context.Cause(ctx), err)
			}
		}
		return errors.Join(context.Cause(ctx), m.launch())
	})
	if err != nil {
		return err
	}
	waiting, moved := slices.Clone(s.packs), time.Now()
	err = until(ctx, pollEvery, func() bool {
		before := len(waiting)
		waiting = slices.DeleteFunc(waiting, (*member).ready)
		if len(waiting) < before {
			moved = time.Now()
		}
		return len(waiting) == 0 || s.elapsed() >= 0 || s.Share == nil && time.Since(moved) > setUpPatience
	})
	switch {
	case err != nil || len(waiting) == 0 || s.report.Resumed:
		return errors.Join(err, context.Cause(ctx))
	case s.Share == nil:
		return fmt.Errorf("%d processes' devices did not connect, such as %s; see the logs in %s", len(waiting), waiting[0].pack.Describe(), s.logs)
	}
	s.report.LateProcesses = len(waiting)
	s.say("%d processes' devices were not connected at t = 0; choose a later --start next time", len(waiting))
	return nil
}

// startGap is the time between the starts of two of this share's devices.
func (s *share) startGap() time.Duration {
	all := time.Second * time.Duration(s.plan.Devices) / time.Duration(startsPerCell*s.plan.Cells)
	return max(all/time.Duration(s.deviceCount()), time.Second/startsPerMachine)
}

func (s *share) deviceCount() (n int) {
	for _, m := range s.packs {
		n += len(m.pack.Devices)
	}
	return n
}

// pin gives each relay cores of its own, and keeps everything else off them. A replacement
// inherits the cores of the relay that is destroyed for it.
func (s *share) pin() error {
	if s.RelayCores == 0 || len(s.relays) == 0 {
		return nil
	}
	free, err := proc.Cores()
	if err != nil {
		return err
	}
	total := len(free)
	for _, m := range s.relays {
		if old := s.relay(m.relay.Replaces); old != nil {
			m.cores = old.cores
			continue
		}
		rest := len(free) - s.RelayCores
		if rest < 0 || rest == 0 && len(s.packs) > 0 {
			return fmt.Errorf("this machine's %d cores are too few to give %d to each relay and leave some for devices; lower --relay-cores", total, s.RelayCores)
		}
		free, m.cores = free[:rest], free[rest:]
	}
	if len(free) == 0 {
		return nil
	}
	return proc.Confine(free)
}
