package bench

import (
	"syscall"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// BenchmarkSecrecy times one pair's texts on real stores, with and without a grant. The processor time is that of both
// devices and their three relays.
func BenchmarkSecrecy(b *testing.B) {
	for _, mode := range []string{"unprotected", "protected"} {
		b.Run(mode, func(b *testing.B) {
			n := dt.New(b, 1)
			if mode == "unprotected" {
				n.RelayLayer = dt.DropAsks
			}
			n.StartRelays()
			amina := n.Device("amina")
			n.Device("bilal")
			deliver := func(count int) {
				for range count - 1 {
					amina.Queue("bilal", make([]byte, 256), "", func(_ device.Outgoing, err error) { dt.Check(err) })
				}
				last := dt.Must(amina.Send(b.Context(), "bilal", make([]byte, 256), ""))
				dt.Must(amina.Wait(b.Context(), last.Pos, device.Delivered))
			}
			deliver(2)
			if mode == "protected" {
				dt.AwaitGrant(b.Context(), amina, "bilal")
			}
			measure := func(unit string, texts, atOnce int) {
				began, used := time.Now(), processorTimeSoFar()
				for range texts / atOnce {
					deliver(atOnce)
				}
				b.ReportMetric(float64(time.Since(began).Microseconds())/float64(texts), "µs/"+unit)
				b.ReportMetric(float64((processorTimeSoFar()-used).Microseconds())/float64(texts), "cpu-µs/"+unit)
			}
			measure("single", 200, 1)
			measure("backlog", 20_000, 20_000)
		})
	}
}

func processorTimeSoFar() time.Duration {
	var usage syscall.Rusage
	dt.Check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
