package bridges

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/gate"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/roster"
)

const (
	countPause = time.Second
	savePause  = 10 * time.Minute
	// After a restart, devices have this long to come back before their absence counts.
	returnTime = 2 * time.Minute
)

// A Tally runs at a gate. It keeps the Usage, and tells it to the desk and to Prometheus.
type Tally struct {
	File     string
	Network  string
	Roster   func() *roster.Bundle // may return nil
	MaxLinks int
	Open     func() int               // the links that count towards MaxLinks; only Metrics needs it
	Shut     func(gate.Entrance) bool // such a bridge is not missed
	CutOff   func() bool              // may be nil

	counts atomic.Pointer[map[gate.Entrance]Count]
}

// Keep counts the gate's links until ctx ends. A file that is lost or damaged only makes idle bridges unknown.
func (t *Tally) Keep(ctx context.Context, links func() map[gate.Entrance]int, log *slog.Logger) {
	var usage Usage
	kept, _ := os.ReadFile(t.File)
	if json.Unmarshal(kept, &usage) != nil || usage == nil {
		usage = make(Usage)
	}
	save := func() {
		data, _ := json.Marshal(usage) // its types always encode
		if err := durable.WriteFile(t.File, data, 0o600); err != nil {
			log.Warn("cannot keep the counts of links", "error", err)
		}
	}
	defer save()
	restarted := len(usage) > 0
	for began, saved := time.Now(), time.Now(); live.Sleep(ctx, countPause); {
		maps.DeleteFunc(usage, func(e gate.Entrance, _ map[int64]Range) bool { return t.Shut(e) })
		past := usage
		if restarted && time.Since(began) < returnTime {
			past = make(Usage)
		}
		t.counts.Store(new(past.Note(links(), time.Now())))
		if time.Since(saved) >= savePause {
			saved = time.Now()
			save()
		}
	}
}

func (t *Tally) report() Report {
	r := Report{Network: t.Network, CutOff: t.CutOff != nil && t.CutOff()}
	if b := t.Roster(); b != nil {
		r.Version = b.Roster.Version
	}
	if counts := t.counts.Load(); counts != nil {
		r.Bridges = *counts
	}
	return r
}

// ServeHTTP answers with a Report.
func (t *Tally) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(t.report())
}

// Metrics serves /metrics. Bridges appear by their ids, so that Prometheus holds no list of their addresses.
func (t *Tally) Metrics() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(t)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	return mux
}

// Describe implements prometheus.Collector.
func (*Tally) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (t *Tally) Collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("driftwood_gate_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	r := t.report()
	gauge("roster_version", "The roster whose addresses the gate connects to.", float64(r.Version), nil)
	gauge("max_links", "How many links the gate carries at most.", float64(t.MaxLinks), nil)
	gauge("open_links", "Links that count towards that, whether in use or silent.", float64(t.Open()), nil)
	for e, count := range r.Bridges {
		bridge := prometheus.Labels{"bridge": string(e)}
		gauge("links", "Links in use through the bridge.", float64(count.Links), bridge)
		gauge("usual_links", "Links that the bridge usually has at this hour.", float64(count.Usual), bridge)
		gauge("bridge_probably_blocked", "Whether the bridge has under a tenth of its usual links, while the others are busy.", float64(oneIf(count.Collapsed)), bridge)
	}
}
