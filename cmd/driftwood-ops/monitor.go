package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/localweb"
)

type monitorCommand struct {
	dirFlag
	rosterFlag
	relayFlags
	Listen string        `default:"127.0.0.1:9444" placeholder:"ADDRESS" help:"Serve /metrics here (default: ${default}). Keep it off the public network."`
	Every  time.Duration `default:"30s" help:"The pause between two looks."`
}

func (*monitorCommand) Help() string {
	return "A relay cannot see that its public port is shut, or that a mirror is dead. This dials them as a device would, so run it outside their networks.\n\n" +
		cli.Example("driftwood-ops monitor --roster v48.roster")
}

func (c *monitorCommand) Run(ctx context.Context) error {
	given, err := c.read()
	if err != nil {
		return err
	}
	own, err := c.own(given)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	cli.BecomeDaemon(cli.LogFormat{})
	fmt.Fprintf(cli.Stdout, "http://%s/metrics\n", listener.Addr())
	ctx = cli.UntilStopped(ctx)
	client := c.client()
	client.Memory, client.SiteNotes = c.memory(), c.siteNotes()
	view := new(outsideView)
	go func() {
		for newest := own; ctx.Err() == nil; time.Sleep(max(c.Every, time.Second)) {
			s := client.Survey(ctx, newest)
			last, err := c.seen().Last(given)
			if err != nil {
				cli.Remarkf("Warning: %v.", err)
			} else {
				own = c.ownOf(last, given)
			}
			if newest = client.Onward(ctx, s, last); newest.Sum() != s.Bundle.Sum() {
				s = client.Survey(ctx, newest)
				newest = s.Bundle
			}
			view.last.Store(&look{s, client.LookOut(ctx, s), c.unseenWarning(own, newest) != ""})
		}
	}()
	registry := prometheus.NewRegistry()
	registry.MustRegister(view)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	return localweb.Serve(ctx, listener, mux)
}

type look struct {
	*ops.Survey
	outlook ops.Outlook
	unseen  bool
}

// outsideView is a prometheus.Collector of the last look.
type outsideView struct{ last atomic.Pointer[look] }

func (*outsideView) Describe(chan<- *prometheus.Desc) {}

func (v *outsideView) Collect(out chan<- prometheus.Metric) {
	l := v.last.Load()
	if l == nil {
		return
	}
	gauge := func(name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("driftwood_outside_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	oneIf := map[bool]float64{true: 1}
	gauge("look_timestamp_seconds", "When the network was last looked at.", float64(l.Taken.Unix()), nil)
	gauge("roster_unseen", "Whether the live roster has changes that this folder has not accepted.", oneIf[l.unseen], nil)
	gauge("roster_dated_ahead", "Whether the live roster is dated in the future.", oneIf[l.DatedAhead() > 0], nil)
	gauge("spares", "Servers that run without a seat.", float64(l.Spares()), nil)
	for i, cell := range l.Cells {
		gauge("cell_safe", "Whether the cell is safe to burn.", oneIf[cell.Safe], prometheus.Labels{"cell": cell.Name})
		for seat, relay := range l.Seats(i) {
			listed := l.Bundle.Roster.Cells[i].Relays[seat]
			gauge("relay_reachable", "Whether the relay answers at its public address.", oneIf[relay.Up && !l.outlook.Shut.Covers(listed)], prometheus.Labels{"relay": relay.Name, "cell": cell.Name})
			shown := l.outlook.Certificates.Of(listed)
			gauge("relay_uncertified", "Whether the relay answers browsers without a good certificate, where they need one.",
				oneIf[shown != ops.Unreached && shown != ops.Trusted], prometheus.Labels{"relay": relay.Name, "cell": cell.Name})
		}
	}
	gauge("site_alarm", "Whether the web app's site has served what the root has not signed.", oneIf[len(l.outlook.Site.Alarms) > 0], nil)
	gauge("site_unusable", "Whether the web app's site is down or lacks files.", oneIf[len(l.outlook.Site.Warnings) > 0], nil)
	for _, mirror := range l.outlook.Mirrors {
		gauge("mirror_current", "Whether the mirror serves the live roster.", oneIf[mirror.Fault(l.Bundle) == ""], prometheus.Labels{"url": mirror.URL})
	}
}
