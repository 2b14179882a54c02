//go:build long

package e2e

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/lab/run/radio"
)

// ipBytes is what a carrier would bill for the host's last interface: whole IP packets, both ways.
func (h *host) ipBytes() int64 {
	const lessEthernet = "$2 + $10 - 14 * ($3 + $11)"
	bytes, err := strconv.ParseInt(h.run(`awk '$1 == "%s:" {print %s}' /proc/net/dev`, h.port, lessEthernet), 10, 64)
	h.must(err)
	return bytes
}

func TestCampBorrowsAnUplink(t *testing.T) {
	t.Parallel()
	const dailyCap = 5_000_000
	w := newInternet(t, programs(t))
	n, members := foundNetwork(w.site, programs(t), 2, ""), numbered("member-%02d", 20)
	n.enrol(append([]string{"lena", "hq"}, members...)...)
	wifi, satellite := w.newLAN(), w.newLAN()
	w.block([]string{wifi.all()}, []string{w.servers.all(), satellite.all()})
	lena := wifi.newHost(radio.Quality{})
	lena.run("ip route delete default")
	satellite.plug(lena, satellite.subnet+"1", radio.Quality{RTT: 600 * time.Millisecond, Rate: 256_000 / 8})

	code := n.run("driftwood camp new --dir lena")
	n.start("driftwood run --dir hq")
	lender := lena.start("driftwood run --dir lena --lend 5MB")
	for _, name := range members {
		phone := wifi.newHost(radio.Quality{})
		phone.run("driftwood camp join --dir %s %s", name, code)
		phone.start("driftwood run --dir %s", name)
	}
	await := func(what string, names []string, holds func(localapi.Status) bool) time.Duration {
		t.Helper()
		began, waiting := time.Now(), slices.Clone(names)
		n.eventually(what, func() bool {
			waiting = slices.DeleteFunc(waiting, func(name string) bool {
				status, err := call[localapi.Status](n.site, name, "GET", "/v1/status", "")
				return err == nil && holds(status[0])
			})
			return len(waiting) == 0
		})
		took := time.Since(began).Round(100 * time.Millisecond)
		status, err := call[localapi.Status](n.site, "lena", "GET", "/v1/status", "")
		n.must(err)
		t.Logf("%s after %v; the lender counts %d bytes, and its link %d", what, took, status[0].Lending.Used, lena.ipBytes())
		return took
	}
	borrows := func(s localapi.Status) bool { return len(s.Connected) == 3 && s.Way == "lender" }
	await("all borrow", members, borrows)

	for _, name := range members {
		for _, body := range numbered("text %d", 10) {
			_, err := call[outgoing](n.site, name, "POST", "/v1/send?to=hq&wait=queued&lookup=false", body)
			n.must(err)
		}
	}
	n.burn("c01-a", "c01-d")
	if took := await("all have the burn", members, func(s localapi.Status) bool { return s.Version == 2 }); took > time.Minute {
		t.Errorf("the burn took %v", took)
	}
	await("all their texts are delivered", members, func(s localapi.Status) bool { return s.Undelivered == 0 })
	inbox, err := call[incoming](n.site, "hq", "GET", "/v1/inbox", "")
	n.must(err)
	got := make(map[string][]string)
	for _, m := range inbox {
		got[m.From] = append(got[m.From], m.Body)
	}
	for _, name := range members {
		if !slices.Equal(got[name], numbered("text %d", 10)) {
			t.Errorf("hq has %q from %s", got[name], name)
		}
	}

	lender.kill()
	lena.start("driftwood run --dir lena --lend 5MB")
	await("the lender is back", []string{"lena"}, func(s localapi.Status) bool { return s.Lending.Cap == dailyCap })
	await("all borrow again", members, borrows)

	// Each has more to send, or to fetch, than her share.
	for i, name := range members {
		from, to := name, "hq"
		if i%2 == 0 {
			from, to = to, from
		}
		n.run("head -c 400000 /dev/urandom > photo.jpg; driftwood send --dir %s %s --attach photo.jpg --wait queued </dev/null", from, to)
	}
	await("the cap is used up", []string{"lena"}, func(s localapi.Status) bool { return s.Lending.Used >= dailyCap*97/100 })
	await("all are cut off", members, func(s localapi.Status) bool { return len(s.Connected) == 0 })
	time.Sleep(15 * time.Second) // they go on trying, and the link empties its queue
	billed := lena.ipBytes()
	t.Logf("the link has carried %d bytes:\n%s", billed, n.run("driftwood status --dir lena"))
	if billed < dailyCap*95/100 || billed > dailyCap*105/100 {
		t.Errorf("a cap of %d let %d bytes pass", dailyCap, billed)
	}
	status, err := call[localapi.Status](n.site, "lena", "GET", "/v1/status", "")
	n.must(err)
	for _, b := range status[0].Lending.Borrowers {
		if share := int64(dailyCap / len(members)); b.Used > share*105/100 || !strings.HasPrefix(b.Name, "member-") {
			t.Errorf("%+v, of a share of %d", b, share)
		}
	}
}
