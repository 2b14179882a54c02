package web

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/webtest"
)

// A disk is an ext4 image. A copy of that has what the system has written, and nothing that it still holds in memory.
type disk struct {
	b          *testing.B
	image, dir string
}

func newDisk(b *testing.B) *disk {
	if os.Geteuid() != 0 {
		b.Skip("mounting a disk's image needs root")
	}
	d := &disk{b, filepath.Join(b.TempDir(), "image"), b.TempDir()}
	d.run("truncate", "-s", "1G", d.image)
	d.run("mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", d.image)
	d.mount()
	b.Cleanup(d.unmount)
	return d
}

func (d *disk) run(command ...string) string {
	out, err := exec.Command(command[0], command[1:]...).CombinedOutput()
	if err != nil {
		d.b.Fatalf("%s: %v: %s", command, err, out)
	}
	return strings.TrimSpace(string(out))
}

func (d *disk) mount() { d.run("mount", "-o", "loop", d.image, d.dir) }

// unmount waits for the browser's crash handlers, which end a moment after it.
func (d *disk) unmount() {
	for began := time.Now(); syscall.Unmount(d.dir, 0) == syscall.EBUSY && time.Since(began) < dt.Patience; {
		time.Sleep(20 * time.Millisecond)
	}
}

func (d *disk) cutPower(browser *webtest.Browser) {
	browser.Signal(syscall.SIGSTOP)
	counters := filepath.Join("/sys/block", filepath.Base(d.run("findmnt", "-no", "SOURCE", d.dir)), "stat")
	writes := func() []string { return strings.Fields(string(dt.Must(os.ReadFile(counters))))[4:7] }
	// A copy is of one moment only if nothing was written while it was made.
	for before := []string(nil); !slices.Equal(before, writes()); {
		before = writes()
		d.run("cp", "--sparse=always", d.image, d.image+".cut")
	}
	browser.Kill()
	d.unmount()
	dt.Check(os.Rename(d.image+".cut", d.image))
	d.mount()
}

// reopen starts the browser once more if the installer says so: see journal/bugs/a-power-cut-just-after-installing.md.
func reopen(b *testing.B, browser *webtest.Browser, site string) *webtest.Tab {
	phone := browser.Tab()
	phone.Go(site)
	phone.Until(`find("#unlocking") || find("#says", "quit the browser")`)
	if webtest.Get[bool](phone, `!!find("#unlocking")`) {
		return phone.Unlock()
	}
	b.Log("the browser has to be started again:", webtest.Get[string](phone, `find("#cause").textContent`))
	browser.Kill()
	return browser.Open(site)
}

// BenchmarkPowerCutsAndKills stops the browser at a random moment while texts of three sizes pass both ways.
// Four stops in five are power cuts, and the first follows the join at once. A text that the app has acknowledged never comes again, so a loss shows at the end.
func BenchmarkPowerCutsAndKills(b *testing.B) {
	for name, newBrowser := range map[string]func(testing.TB) *webtest.Browser{"chromium": webtest.Chromium, "firefox": webtest.Firefox} {
		b.Run(name, func(b *testing.B) {
			const stops = 50
			net, disk, browser := webtest.Start(b), newDisk(b), newBrowser(b)
			browser.Profile = disk.dir
			phone, bilal := browser.Tab().Join(net.Link("farah")), net.Colleague("bilal")

			var inbound, confirmed []string
			for stop := range stops {
				phone.Run(`void (async () => {
					window.confirmed = [];
					for (let i = 0; ; i++) {
						const name = %s + "-" + i;
						await api("v1/send?to=bilal&wait=queued", {method: "POST", body: name.padEnd([10, 3000, 100_000][i %% 3])});
						confirmed.push(name);
						await new Promise((wake) => setTimeout(wake, 100));
					}
				})()`, fmt.Sprintf("%02d", stop))
				var writing sync.WaitGroup
				writing.Go(func() {
					for i := range 12 {
						inbound = append(inbound, fmt.Sprint(stop, "-", i))
						dt.Must(bilal.Send(dt.Context(b), "farah", fmt.Appendf(nil, "%-*s", []int{10, 3000, 100_000}[i%3], inbound[len(inbound)-1]), ""))
						time.Sleep(50 * time.Millisecond)
					}
				})
				dt.Must(bilal.WaitStatus(dt.Context(b), func(s device.Status) bool { return s.OutboxPos > uint64(stop*12) }))
				dt.Must(bilal.Wait(dt.Context(b), uint64(stop*12+1), device.Delivered))
				time.Sleep(rand.N(500 * time.Millisecond))
				confirmed = append(confirmed, webtest.Get[[]string](phone, "confirmed")...)
				if stop%5 == 4 {
					browser.Kill()
				} else {
					disk.cutPower(browser)
				}
				writing.Wait()
				phone = reopen(b, browser, net.Site)
				if stop == 0 { // or each cut would cost the app's own files again, and the benchmark would mostly download them
					disk.run("sync", "-f", disk.dir)
				}
			}

			phone.Run(`api("v1/send?to=bilal&wait=delivered", {method: "POST", body: "end"})`)
			dt.Must(bilal.Wait(dt.Context(b), uint64(len(inbound)), device.Delivered))
			var heard []string
			for message, err := range bilal.Messages(0) {
				heard = append(heard, strings.TrimSpace(string(dt.Must(message, err).Body)))
			}
			held := webtest.Get[[]string](phone, `(await api("v1/inbox")).map((message) => message.body?.trim())`)
			// She may have stored some more than she had been told of.
			heard = slices.DeleteFunc(heard, func(text string) bool { return !slices.Contains(confirmed, text) })
			if warning := webtest.Get[string](phone, `(await api("v1/status"))[0].warning ?? ""`); !slices.Equal(held, inbound) || !slices.Equal(heard, confirmed) || warning != "" {
				b.Fatalf("the app has %d texts of %d, and Bilal %d of %d, or their order is wrong. %s", len(held), len(inbound), len(heard), len(confirmed), warning)
			}
			b.ReportMetric(stops, "stops")
			b.ReportMetric(float64(len(inbound)), "acknowledged")
			b.ReportMetric(float64(len(confirmed)), "confirmed")
		})
	}
}
