package daemon

import (
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"

	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/roster"
)

// A snapshot is the relay at one moment. It names no device.
type snapshot struct {
	wire.Status
	relay.Counters
	live.Stats
	expires     time.Time
	failing     error
	blobTrouble error
	unsynced    int
	innerShut   bool
	blobs       int
	blobBytes   int64
	name, cell  string // empty for a spare
}

// snapshot reports false while the relay is between two instances.
func (d *daemon) snapshot() (s snapshot, up bool) {
	in, taken := d.current.Load(), make(chan snapshot, 1)
	take := func(status wire.Status) {
		s := snapshot{
			Status: status, Counters: in.relay.Counters(), Stats: in.host.Stats(), expires: in.relay.Bundle().Roster.Expires,
			failing: in.failing(), blobTrouble: in.relay.BlobTrouble(), unsynced: in.store.Unsynced(), innerShut: in.innerShut.Load(),
		}
		s.blobs, s.blobBytes = in.relay.Blobs()
		s.name, s.cell = listedAs(in.relay.Bundle().Roster, roster.KeyOf(d.key))
		taken <- s
	}
	if in == nil || !in.host.Do(func() { in.relay.LookedStatus(take) }) {
		return s, false
	}
	select {
	case s = <-taken:
		return s, true
	case <-in.host.Done():
		return s, false
	}
}

func listedAs(r *roster.Roster, key roster.Key) (name, cell string) {
	if i, seat, seated := r.Find(key); seated {
		return r.Cells[i].Relays[seat].Name, r.Cells[i].Name
	}
	for _, old := range r.Removed {
		if old.Key == key {
			return old.Name, old.Cell
		}
	}
	return "", ""
}

// metricsConnections keeps callers from taking the open files that the store and the blobs need.
const metricsConnections = 16

func (d *daemon) serveMetrics() (stop func() error, err error) {
	listener, err := net.Listen("tcp", d.Metrics)
	if err != nil {
		return nil, fmt.Errorf("cannot serve metrics: %w", err)
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(d, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	mux.HandleFunc("GET /health", d.health)
	server := &http.Server{Handler: mux, ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second}
	server.SetKeepAlivesEnabled(false)
	go server.Serve(netutil.LimitListener(listener, metricsConnections))
	d.Log.Info("serving /metrics and /health", "address", listener.Addr().String())
	return server.Close, nil
}

func (d *daemon) health(w http.ResponseWriter, _ *http.Request) {
	problem := ""
	switch s, up := d.snapshot(); {
	case !up && d.waiting.Load():
		problem = "waiting for a volume that is not mounted"
	case !up:
		problem = "opening its store"
	case s.failing != nil || s.Room < d.reserve():
		problem = "its disk is full or failing"
	case s.Copied:
		problem = "its key runs on another machine too"
	case d.unmerged.Load():
		problem = "another store in its folder waits for driftwood-relay merge"
	case !s.LostStore.IsZero():
		problem = "it lost its store or files of attachments, and may lack saved mail"
	case s.blobTrouble != nil:
		problem = "it takes no attachments, since their disk is full or failing"
	case s.Removed:
		problem = "removed from the roster"
	case !s.Ready:
		problem = "waiting for its seat, or catching up with its cell"
	case s.LacksRecords:
		problem = "it saves and delivers no mail until it has learnt who is revoked"
	default:
		fmt.Fprintln(w, "ready")
		return
	}
	http.Error(w, "not ready: "+problem, http.StatusServiceUnavailable)
}

var reasonLabels = [wire.Reasons]string{
	wire.NotOwner: "not_owner", wire.Gap: "gap", wire.BadProof: "bad_proof", wire.SenderQuota: "sender_quota",
	wire.MailboxFull: "mailbox_full", wire.DiskFull: "disk_full", wire.Busy: "busy", wire.SenderRevoked: "sender_revoked",
	wire.RecipientRevoked: "recipient_revoked", wire.EnrollerRetired: "enroller_retired", wire.BadCard: "bad_card", wire.CatchingUp: "catching_up",
	wire.TooOld: "too_old",
}

// Describe implements prometheus.Collector. The metrics describe themselves.
func (d *daemon) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (d *daemon) Collect(out chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("driftwood_"+name, help, nil, labels), kind, value)
	}
	gauge := func(name, help string, value int64) { emit(prometheus.GaugeValue, name, help, float64(value), nil) }
	counter := func(name, help string, value uint64) {
		emit(prometheus.CounterValue, name+"_total", help, float64(value), nil)
	}
	flag := func(name, help string, set bool) {
		if set {
			gauge(name, help, 1)
		} else {
			gauge(name, help, 0)
		}
	}

	s, up := d.snapshot()
	flag("up", "Whether the relay has its store open and is running.", up)
	counter("damage_set_aside", "Times that damaged data was set aside.", d.folder.SetAsides())
	if !up {
		return
	}
	flag("ready", "Whether the relay has caught up, and serves mailboxes.", s.Ready)
	flag("lacks_records", "Whether the relay saves and delivers nothing, since nobody has yet told it who is revoked.", s.LacksRecords)
	flag("settled", "Whether the relay is settled at its roster version.", s.Settled)
	flag("removed", "Whether the relay has lost its seat.", s.Removed)
	flag("fork_alarm", "Whether it has seen two rosters under one version, or two key records under one number.", s.Alarm)
	flag("store_lost", "Whether the store was emptied or rolled back, lacks attachments or waits for a merge, so that saved mail may be missing.", !s.LostStore.IsZero())
	flag("copied", "Whether the relay's key runs on another machine too.", s.Copied)
	emit(prometheus.GaugeValue, "relay_info", "The relay's name and cell, as its roster has them.", 1, prometheus.Labels{"relay": s.name, "cell": s.cell})
	gauge("unreachable_relays", "Seated relays to which it has had no link for a while.", int64(len(s.Unreachable)))
	flag("store_failing", "Whether commits fail or hang, or attachments cannot be stored.", s.failing != nil || s.blobTrouble != nil)
	gauge("roster_version", "The version of the roster held.", int64(s.Version))
	gauge("roster_expiry_timestamp_seconds", "When the roster held expires.", s.expires.Unix())
	gauge("waiting_for_relays", "Relays that keep this one from being settled.", int64(len(s.WaitingFor)))
	gauge("devices", "Connected devices.", s.Devices)
	gauge("copied_devices", "Devices of its cell that say that they run on two machines.", s.CopiedDevices)
	gauge("cards", "Cards held.", s.Cards)
	gauge("queued_letters", "Letters that wait for their recipients.", s.Queued)
	gauge("queued_bytes", "The size of the letters that wait.", s.QueuedBytes)
	gauge("blobs", "Attachments and large bodies, whole or not, each counted once.", int64(s.blobs))
	gauge("blob_bytes", "The size of their files.", s.blobBytes)
	gauge("disk_room_bytes", "What the disk can still take.", s.Room)
	gauge("unsynced_bytes", "Writes that are not on disk yet.", int64(s.unsynced))
	gauge("connections", "Accepted connections that are open.", s.Connections)
	gauge("tunnels", "Connections that are being carried to another relay.", s.Tunnels)
	counter("letters_stored", "Letters stored.", s.Stored)
	counter("letters_pushed", "Letters sent to their recipients.", s.Pushed)
	counter("letters_acknowledged", "Letters that their recipients acknowledged.", s.Acked)
	counter("letters_handed_on", "Letters handed to other relays.", s.HandedOn)
	counter("uploads_dropped", "Copies and repeats of uploads that were dropped for overload.", s.Surplus)
	counter("handshakes", "Accepted connections whose peers proved a key.", s.Handshakes)
	counter("handshakes_admitted", "Of those, the ones that went ahead of visitors: by the inner door, or with the ticket of an earlier link.", s.Admitted)
	flag("inner_door_shut", "Whether the roster names an inner door that cannot be opened, or at which nobody has called.", s.innerShut)
	counter("connections_shed", "Connections closed for overload, or for not reading.", s.Shed)
	counter("connections_malformed", "Connections closed for a failed handshake or a bad frame.", s.Malformed)
	counter("received_bytes", "Bytes received on links, TLS included.", s.BytesReceived)
	counter("sent_bytes", "Bytes sent on links, TLS included.", s.BytesSent)
	for reason, label := range reasonLabels {
		if label != "" {
			emit(prometheus.CounterValue, "refusals_total", "Refusals, by reason.", float64(s.Refused[reason]), prometheus.Labels{"reason": label})
		}
	}
}
