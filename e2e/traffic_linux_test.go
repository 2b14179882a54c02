//go:build long

package e2e

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// A phone is a device's folder with the release that is installed on it.
type phone struct {
	sync.Mutex // held during a send, and during an upgrade
	programs   string
	daemon     *daemon
}

// A fleet is a network whose programs are of several releases. It remembers all that was sent.
type fleet struct {
	*network
	phones map[string]*phone
	mu     sync.Mutex
	sent   map[string]map[string][]string // digests in send order, by recipient and sender
	count  int
	// tookBefore has the digests that a lost folder of each name took under 2.1.0 or earlier. They may come again, with a mark.
	tookBefore map[string][]string
}

// newFleet enrols devices with one release. A device's name is its folder's, less "-new".
func newFleet(n *network, programs string, devices ...string) *fleet {
	f := &fleet{network: n, phones: map[string]*phone{}, sent: map[string]map[string][]string{}, tookBefore: map[string][]string{}}
	for _, name := range devices {
		f.phones[name] = &phone{programs: programs}
	}
	return f
}

// use puts a release on the relays' servers, the desk and the signer. What is running goes on as it is.
func (f *fleet) use(programs string) { f.run("ln -sfn %q %q", programs, f.installed()) }

func (f *fleet) installed() string {
	first, _, _ := strings.Cut(strings.TrimPrefix(f.env[0], "PATH="), ":")
	return first
}

func (f *fleet) switchOn(names ...string) {
	for _, name := range names {
		p := f.phones[name]
		p.daemon = f.start("%s/driftwood run --dir %s", p.programs, name)
		f.eventually(name+" runs", func() bool {
			return f.try(fmt.Sprintf("cd %s && curl -sf --unix-socket local/api.sock http://localhost/v1/status", name)).status == 0
		})
	}
}

// switchOff is as abrupt as a flat battery.
func (f *fleet) switchOff(names ...string) {
	for _, name := range names {
		if d := f.phones[name].daemon; d != nil {
			d.kill()
		}
	}
}

func (f *fleet) upgrade(programs string, names ...string) {
	for _, name := range names {
		p := f.phones[name]
		p.Lock()
		f.switchOff(name)
		p.programs = programs
		f.switchOn(name)
		p.Unlock()
	}
}

func digest(body string) string {
	head, _, _ := strings.Cut(body, "\n")
	return fmt.Sprintf("%s (%.4x)", head, sha256.Sum256([]byte(body)))
}

// attempt sends a new body of at least the given size, and expects nothing of it.
func (f *fleet) attempt(from, to string, size int, flags string) (string, result) {
	f.mu.Lock()
	f.count++
	file := fmt.Sprint("body-", f.count)
	f.mu.Unlock()
	body := file + "\n" + strings.Repeat(file, size/len(file))
	f.write(file, body)
	return digest(body), f.try(fmt.Sprintf("%s/driftwood send --dir %s %s %s <%s", f.phones[from].programs, from, to, flags, file))
}

// send expects the message to arrive.
func (f *fleet) send(from, to string, size int, flags string) {
	f.phones[from].Lock()
	defer f.phones[from].Unlock()
	sum, r := f.attempt(from, to, size, flags)
	if r.status != 0 {
		f.Errorf("%s could not send to %s: %+v", from, to, r)
	}
	f.expect(from, to, sum)
}

func (f *fleet) expect(from, to, sum string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.sent[to] == nil {
		f.sent[to] = map[string][]string{}
	}
	sender := strings.TrimSuffix(from, "-new")
	f.sent[to][sender] = append(f.sent[to][sender], sum)
}

// load has each of the devices write to the next, in a ring, until it is stopped.
func (f *fleet) load(ring ...string) (stop func()) {
	done := make(chan struct{})
	var senders sync.WaitGroup
	for i, from := range ring {
		senders.Go(func() {
			for n := 1; ; n++ {
				select {
				case <-done:
					return
				case <-time.After(20 * time.Millisecond):
					f.send(from, ring[(i+1)%len(ring)], map[int]int{0: 300 << 10, 20: 10 << 10}[n%40], "--wait queued")
				}
			}
		})
	}
	stop = sync.OnceFunc(func() { close(done); senders.Wait() })
	f.Cleanup(stop)
	return stop
}

// An entry is a line of either box.
type entry struct {
	incoming
	Received          time.Time
	State, Unreadable string
	Late              bool
	MayRepeat         bool `json:"may_repeat"`
	OrderUnknown      bool `json:"order_unknown"`
}

func (f *fleet) list(folder, box string) []entry {
	return objects[entry](f.site, "%s/driftwood %s --dir %s --json", f.phones[folder].programs, box, folder)
}

// awaitMail checks that each folder has just what was sent to its name, in each sender's order.
func (f *fleet) awaitMail(folders ...string) (total int) {
	f.Helper()
	for _, folder := range folders {
		want, count := f.sent[strings.TrimSuffix(folder, "-new")], 0
		for _, sums := range want {
			count += len(sums)
		}
		var inbox []entry
		f.eventually(fmt.Sprintf("%s has %d messages", folder, count), func() bool {
			inbox = slices.DeleteFunc(f.list(folder, "inbox"), func(e entry) bool {
				return e.Unreadable != "" || (e.MayRepeat && slices.Contains(f.tookBefore[strings.TrimSuffix(folder, "-new")], digest(e.Body)))
			})
			return len(inbox) >= count
		})
		got := map[string][]string{}
		for _, m := range inbox {
			got[m.From] = append(got[m.From], digest(m.Body))
		}
		for sender, sums := range got {
			if !slices.Equal(sums, want[sender]) {
				f.Errorf("%s has from %s\n%q, want\n%q", folder, sender, sums, want[sender])
			}
		}
		total += count
	}
	return total
}

// loseOldMail follows the loss of some names' folders, which had taken all their mail before the upgrade.
func (f *fleet) loseOldMail(names ...string) {
	for _, name := range names {
		f.tookBefore[name] = slices.Concat(slices.Collect(maps.Values(f.sent[name]))...)
		clear(f.sent[name])
	}
}

func (f *fleet) awaitDelivered(folders ...string) {
	f.Helper()
	for _, folder := range folders {
		f.eventually(folder+" shows all its mail as delivered", func() bool {
			return !slices.ContainsFunc(f.list(folder, "outbox"), func(e entry) bool { return e.State != "delivered" })
		})
	}
}

// longestWait is over the messages that arrived under a release which notes when.
func (f *fleet) longestWait(folder, sender string) (longest time.Duration) {
	for _, m := range f.list(folder, "inbox") {
		if m.From == sender && !m.Received.IsZero() {
			longest = max(longest, m.Received.Sub(m.Sent))
		}
	}
	return longest
}
