// Package web measures the web app. docs/performance.md has the command, and the figures.
package web

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/webtest"
)

func TestMain(m *testing.M) { webtest.Main(m) }

// BenchmarkDownload packs the app as a release does, which takes some minutes.
func BenchmarkDownload(b *testing.B) {
	dir := b.TempDir()
	dt.Check(os.CopyFS(dir, os.DirFS(webtest.App(b))))
	printed := dt.Must(exec.Command("go", "run", "../../web/pack", dir).Output())
	var size float64
	dt.Must(fmt.Sscanf(string(printed), "the web app's download is %f bytes", &size))
	b.ReportMetric(size/1e6, "MB")
}

// slow lets a browser run for one millisecond in each few, until the result is called. DevTools can slow only a page's main thread.
func slow(browser *webtest.Browser, times int) (stop func()) {
	var running sync.WaitGroup
	done := make(chan struct{})
	pause := func(d time.Duration) { syscall.Nanosleep(new(syscall.NsecToTimespec(int64(d))), nil) } // Go's own sleep is too coarse
	running.Go(func() {
		for times > 1 {
			browser.Signal(syscall.SIGSTOP)
			pause(time.Duration(times-1) * time.Millisecond)
			browser.Signal(syscall.SIGCONT)
			pause(time.Millisecond)
			select {
			case <-done:
				return
			default:
			}
		}
	})
	return func() { close(done); running.Wait() }
}

// atBothSpeeds gives a benchmark a phone that has joined, and a colleague.
func atBothSpeeds(b *testing.B, measure func(b *testing.B, net *webtest.Network, phone *webtest.Tab, bilal *device.Device, times int)) {
	for _, times := range []int{1, 5} {
		b.Run(fmt.Sprintf("slowed-%dx", times), func(b *testing.B) {
			net := webtest.Start(b)
			measure(b, net, webtest.Chromium(b).Tab().Join(net.Link("farah")), net.Colleague("bilal"), times)
		})
	}
}

// A start is timed from the address to each of these. Typing the passphrase takes no time, but checking it does.
type start struct{ asked, opened, done time.Duration }

// timeStart runs in a new browser, and until a condition holds.
func timeStart(net *webtest.Network, browser *webtest.Browser, times int, until func(*webtest.Tab)) (phone *webtest.Tab, s start) {
	browser.Kill()
	phone = browser.Tab()
	defer slow(browser, times)()
	began := time.Now()
	phone.Go(net.Site)
	phone.Shows("#unlocking", "")
	s.asked = time.Since(began)
	phone.Unlock()
	s.opened = time.Since(began)
	until(phone)
	s.done = time.Since(began)
	return phone, s
}

func BenchmarkStart(b *testing.B) {
	atBothSpeeds(b, func(b *testing.B, net *webtest.Network, phone *webtest.Tab, _ *device.Device, times int) {
		var starts []start
		for range 5 {
			_, s := timeStart(net, phone.Browser, times, (*webtest.Tab).Connected)
			starts = append(starts, s)
		}
		slices.SortFunc(starts, func(a, b start) int { return cmp.Compare(a.done, b.done) })
		median := starts[len(starts)/2]
		b.ReportMetric(median.asked.Seconds(), "s-to-passphrase")
		b.ReportMetric(median.opened.Seconds(), "s-to-page")
		b.ReportMetric(median.done.Seconds(), "s-to-three-links")
		b.ReportMetric(starts[len(starts)-1].done.Seconds(), "s-at-worst")
	})
}

// saveTexts returns how many milliseconds each took, in order of that.
func saveTexts(b *testing.B, phone *webtest.Tab, bilal *device.Device) []float64 {
	const count = 100
	took := webtest.Get[[]float64](phone, `(async () => {
		const took = [];
		for (let i = 0; i <= %s; i++) {
			const began = performance.now();
			await api("v1/send?to=bilal&wait=saved", {method: "POST", body: "text " + i});
			took.push(performance.now() - began);
			await new Promise((wake) => setTimeout(wake, 300));
		}
		return took.slice(1); // the first has to find Bilal's card
	})()`, count)
	if last := dt.Next(b, bilal, count); string(last.Body) != fmt.Sprint("text ", count) {
		b.Fatalf("the last text is %q", last.Body)
	}
	slices.Sort(took)
	return took
}

func BenchmarkSave(b *testing.B) {
	atBothSpeeds(b, func(b *testing.B, _ *webtest.Network, phone *webtest.Tab, bilal *device.Device, times int) {
		phone.TalkTo("bilal") // the page draws each, as it does for a user
		defer slow(phone.Browser, times)()
		took := saveTexts(b, phone, bilal)
		b.ReportMetric(took[len(took)/2], "ms-median")
		b.ReportMetric(took[len(took)*95/100], "ms-p95")
	})
}

func BenchmarkThousandWaiting(b *testing.B) {
	const count = 1000
	atBothSpeeds(b, func(b *testing.B, net *webtest.Network, phone *webtest.Tab, bilal *device.Device, times int) {
		phone.Kill()
		var texts []string
		var last device.Outgoing
		for i := range count {
			texts = append(texts, fmt.Sprintf("%d: %0100d", i, i))
			last = dt.Must(bilal.Send(dt.Context(b), "farah", []byte(texts[i]), ""))
		}
		dt.Must(bilal.Wait(dt.Context(b), last.Pos, device.Saved))
		phone, s := timeStart(net, phone.Browser, times, func(*webtest.Tab) { dt.Must(bilal.Wait(dt.Context(b), last.Pos, device.Delivered)) })
		if !slices.Equal(phone.Inbox(), texts) {
			b.Fatal("the inbox is not what was sent")
		}
		b.ReportMetric(s.done.Seconds(), "s")
	})
}

// BenchmarkMemory gives the app's process: the most that it has had resident by the end of a start, and its own dirty pages
// ten seconds after 100 texts.
func BenchmarkMemory(b *testing.B) {
	net := webtest.Start(b)
	phone, bilal := webtest.Chromium(b).Tab().Join(net.Link("farah")), net.Colleague("bilal")
	phone, _ = timeStart(net, phone.Browser, 1, (*webtest.Tab).Connected)
	b.ReportMetric(largestRenderer(phone.Browser, "status", "VmHWM"), "MB-at-a-start")
	saveTexts(b, phone, bilal)
	time.Sleep(10 * time.Second)
	b.ReportMetric(largestRenderer(phone.Browser, "smaps_rollup", "Private_Dirty"), "MB-in-use")
}

func largestRenderer(browser *webtest.Browser, file, field string) (megabytes float64) {
	for _, process := range browser.Processes() {
		command, _ := os.ReadFile(process + "/cmdline")
		text, _ := os.ReadFile(process + "/" + file)
		if found := regexp.MustCompile(field + `:\s+(\d+) kB`).FindSubmatch(text); found != nil && bytes.Contains(command, []byte("--type=renderer")) {
			megabytes = max(megabytes, dt.Must(strconv.ParseFloat(string(found[1]), 64))/1024)
		}
	}
	return megabytes
}
