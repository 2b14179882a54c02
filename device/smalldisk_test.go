package device_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

var (
	firstDiskSeed = flag.Uint64("seed", 1, "the first seed of the small disk's test")
	diskSeeds     = flag.Uint64("seeds", 4, "how many it runs")
)

// A seed fixes what is done to the device, though not the moment at which each message meets the disk.
func TestFromAnyStateOfASmallDiskDeletingWorksAndMailThenMoves(t *testing.T) {
	t.Parallel()
	for seed := *firstDiskSeed; seed < *firstDiskSeed+*diskSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSmallDisk(t, seed)
			for range 10 {
				s.step()
			}
			s.fill()
			s.deleteAll()
			s.stopFilling()
			s.mailMoves()
		})
	}
}

type smallDisk struct {
	t                  *testing.T
	chance             *rand.Rand
	dir                string
	disk               *durabletest.Disk
	amina, chen, bilal *device.Device
	fillIn             atomic.Int32 // so many syncs of the log from now, something else takes all that is free
}

func newSmallDisk(t *testing.T, seed uint64) *smallDisk {
	n := dt.Start(t, 1)
	n.Absent("away")
	s := &smallDisk{t: t, chance: rand.New(rand.NewPCG(seed, 0)), dir: n.Folder("bilal"), amina: n.Device("amina"), chen: n.Device("chen")}
	s.disk = durabletest.New(t, s.dir)
	s.bilal = openOn(t, s.disk, s.dir, nil)
	deliver(t, s.amina, "bilal", noise(700<<10)) // so that there is always something to delete
	s.restart()
	s.disk.Leave(s.chance.Int64N(4 << 20))
	s.disk.Before(func(op, path string) error {
		if op == "sync" && strings.HasSuffix(path, "-wal") && s.fillIn.Add(-1) == 0 {
			s.disk.Leave(0)
		}
		return nil
	})
	return s
}

func (s *smallDisk) fill()        { s.fillIn.Store(1 + s.chance.Int32N(3)) }
func (s *smallDisk) stopFilling() { s.fillIn.Store(0) }

func (s *smallDisk) restart() {
	dt.Check(s.bilal.Close())
	s.bilal = openOn(s.t, s.disk, s.dir, nil)
}

func (s *smallDisk) step() {
	switch s.chance.IntN(7) {
	case 0, 1:
		terms := device.Terms{ExpiresIn: []time.Duration{0, time.Second}[s.chance.IntN(2)]}
		names, size := []string{"bilal"}, 1+s.chance.IntN(3000)
		for range s.chance.IntN(150) {
			dt.Check(s.amina.QueueToList(names, noise(size), terms, func(_ string, _ device.Outgoing, err error) { dt.Check(err) }))
		}
	case 2:
		for range 1 + s.chance.IntN(6) {
			dt.Check(s.sendFile(s.amina, "bilal"))
		}
	case 3:
		s.acceptedOrRefused(s.sendFile(s.bilal, "chen"))
	case 4:
		for range s.chance.IntN(100) {
			_, err := s.bilal.Send(dt.Context(s.t), []string{"chen", "away"}[s.chance.IntN(2)], noise(1+s.chance.IntN(9000)), "")
			s.acceptedOrRefused(err)
		}
	case 5:
		s.fill()
	case 6:
		s.restart()
	}
}

func (s *smallDisk) sendFile(from *device.Device, to string) error {
	file, err := from.Attachments().Store(dt.Context(s.t), device.About{Name: "photo"}, bytes.NewReader(noise(s.chance.IntN(600<<10))))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = from.SendWith(dt.Context(s.t), to, nil, device.Terms{Attachments: []device.File{file.File}})
	return err
}

func (s *smallDisk) acceptedOrRefused(err error) {
	if err != nil && (!errors.Is(err, device.ErrNoRoom) || strings.Contains(err.Error(), "no writes")) {
		s.t.Fatalf("a send gave %v", err)
	}
}

func (s *smallDisk) deleteAll() {
	ctx := dt.Context(s.t)
	err := s.bilal.Conversations().Delete(ctx, "amina")
	if errors.Is(err, device.ErrNoMessage) {
		err = nil
	}
	delivered := all(s.bilal.Sent(device.Filter{States: []device.State{device.Delivered}}, 0))
	sentErr := s.bilal.DeleteSentThrough(ctx, math.MaxUint64)
	if errors.Is(sentErr, report.ErrQueued) { // what has not left stays on any disk, and is named
		sentErr = nil
	}
	if err := errors.Join(err, sentErr); err != nil {
		s.t.Fatalf("deleting gave %v", err)
	}
	for _, sent := range delivered {
		if _, err := s.bilal.Outgoing(sent.Pos); !errors.Is(err, device.ErrNoMessage) {
			s.t.Fatalf("message %d is delivered, and has stayed: %v", sent.Pos, err)
		}
	}
}

// What waits at the relays takes the room that is made, so the user goes on deleting.
func (s *smallDisk) mailMoves() {
	ctx := dt.Context(s.t)
	asked := dt.Must(s.chen.Send(ctx, "bilal", []byte("Are you safe?"), ""))
	for answered := false; !answered || dt.Must(s.chen.Outgoing(asked.Pos)).State != device.Delivered; time.Sleep(50 * time.Millisecond) {
		if ctx.Err() != nil {
			s.t.Fatalf("no mail moves: %+v", dt.Must(s.bilal.Status()))
		}
		s.deleteAll()
		if !answered {
			answer, err := s.bilal.Send(ctx, "chen", []byte("Yes"), "")
			s.acceptedOrRefused(err)
			if answered = err == nil; answered {
				dt.Must(s.bilal.Wait(ctx, answer.Pos, device.Delivered))
			}
		}
	}
}

func TestTheCardsOfALongListWaitForRoom(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	names := make([]string, 1500)
	for i := range names {
		names[i] = fmt.Sprint("absent", i)
	}
	n.Absent(names...)
	dir := n.Folder("hq")
	disk := durabletest.New(t, dir)
	hq := offlineOn(t, disk, dir)
	dt.Check(hq.QueueToList(names, []byte("Leave the valley"), device.Terms{}, func(_ string, _ device.Outgoing, err error) { dt.Check(err) }))
	dt.Check(hq.Close())
	disk.Leave(0)
	hq = openOn(t, disk, dir, nil)
	// It goes as far as the reserve lets it, and must take writes all the while.
	for unsaved := -1; ; time.Sleep(time.Second) {
		dt.Must(hq.Conversations().SetTimer(ctx, "amina", time.Duration(unsaved+2)*time.Hour))
		status := dt.Must(hq.Status())
		if status.Unsaved == unsaved && unsaved < len(names) {
			break
		}
		unsaved = status.Unsaved
	}
	disk.Leave(1 << 30)
	dt.Must(hq.WaitStatus(ctx, func(s device.Status) bool { return s.Unsaved == 0 }))
}

// The letters stay, and a full disk has no room to write them again.
func TestManyTextsThatAreOnTheirWayCanBeErasedOnAFullDisk(t *testing.T) {
	t.Parallel()
	s, ctx := newSmallDisk(t, 1), dt.Context(t)
	s.disk.Leave(1 << 30)
	const count = 300
	for range count {
		dt.Check(s.bilal.QueueToList([]string{"away"}, noise(3900), device.Terms{}, func(_ string, _ device.Outgoing, err error) { dt.Check(err) }))
	}
	dt.Must(s.bilal.WaitStatus(ctx, func(s device.Status) bool { return s.Unsaved == 0 }))
	s.restart()
	s.disk.Leave(0)
	dt.Check(s.bilal.DeleteSentThrough(ctx, math.MaxUint64))
	s.restart()
	if left := all(s.bilal.Sent(device.Filter{}, 0)); len(left) != count || !left[count-1].Erased {
		t.Errorf("%d messages are on their way, and not all are erased", len(left))
	}
}
