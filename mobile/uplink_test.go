package mobile

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"image/png"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/deal"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/porttest"
)

// strandedPhone reaches its neighbours, but no address in the roster.
func strandedPhone(t *testing.T, n *dt.Network, name string) *Device {
	listed := string(n.Bundle.Bytes())
	return &Device{device: dt.Open(t, n.Folder(name), device.Options{GossipListen: "127.0.0.1:0",
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if strings.Contains(listed, address) {
				return nil, errors.New("there is no uplink")
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}})}
}

func TestAPhoneLendsItsUplinkToItsCamp(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	n.Absent("far")
	lena, amina := &Device{device: n.Member("lena")}, strandedPhone(t, n, "amina")
	for _, tooLittle := range []int64{-1, 200} {
		if err := lena.Lend(tooLittle); ErrorCode(err) != "bad_request" || lena.Lending().Cap != 0 {
			t.Errorf("a cap of %d gives %v", tooLittle, err)
		}
	}
	dt.Check(lena.Lend(1_000_000))
	dt.Camp(t, lena.device, amina.device)
	dt.Must(amina.device.Wait(dt.Context(t), uint64(dt.Must(amina.Send("far", []byte("Road north is open"), "")).Pos), device.Saved))
	if l := lena.Lending(); l.Cap != 1_000_000 || l.Used == 0 || l.Len() != 1 || l.At(0).Name != "amina" || l.At(0).Used == 0 || l.At(1) != nil || l.At(-1) != nil {
		t.Errorf("she has lent %+v", l)
	}
	if dt.Check(lena.Lend(0)); lena.Lending().Cap != 0 {
		t.Error("she still lends")
	}
}

func TestAPhoneShowsItsCampsCodeUntilItLeaves(t *testing.T) {
	t.Parallel()
	phone := &Device{device: dt.New(t, 1).Member("amina")}
	dt.Must(phone.StartCamp())
	if _, err := png.Decode(bytes.NewReader(dt.Must(phone.CampQR()))); err != nil {
		t.Error(err)
	}
	dt.Check(phone.LeaveCamp())
	if _, err := phone.CampQR(); ErrorCode(err) != "no_camp" || dt.Must(phone.Status()).InCamp {
		t.Errorf("after leaving, the code gives %v", err)
	}
}

func TestAStickCarriesAPhonesMailBothWays(t *testing.T) {
	t.Parallel()
	n, stick := dt.Start(t, 1), filepath.Join(t.TempDir(), "pouches")
	bilal, town, amina := n.Device("bilal"), openPhone(t, n, "chen"), strandedPhone(t, n, "amina")
	dt.Must(bilal.Wait(dt.Context(t), dt.Must(bilal.Send(dt.Context(t), "amina", []byte("Come to town"), "")).Pos, device.Saved))
	if p := dt.Must(amina.Pouches()); *p != (Pouches{}) {
		t.Errorf("before any trip it says %+v", p)
	}
	if out := dt.Must(amina.SwapPouches(stick)); *out != (Swap{Pouches: 1, NewFile: true}) {
		t.Errorf("in the camp it gives %+v", out)
	}
	dt.Must(town.SyncUntil(in(dt.Patience)))
	if posted := dt.Must(town.SwapPouches(stick)); *posted != (Swap{Online: true, Pouches: 1, Answered: 1, Posted: 1}) {
		t.Errorf("in town it gives %+v", posted)
	}
	if back := dt.Must(amina.SwapPouches(stick)); back.Replies < 2 || back.Online || string(dt.Next(t, amina.device, 0).Body) != "Come to town" {
		t.Errorf("back in the camp it gives %+v", back)
	}
	dt.Check(amina.SetCourier(true))
	if p := dt.Must(amina.Pouches()); !p.Courier || p.GivenMs == 0 || p.RepliedMs == 0 {
		t.Errorf("after the trip it says %+v", p)
	}

	const other = "someone's notes"
	dt.Check(os.WriteFile(stick, []byte(other), 0o600))
	if _, err := amina.SwapPouches(stick); !errors.Is(err, device.ErrPouchFile) || string(dt.Must(os.ReadFile(stick))) != other {
		t.Errorf("another file gives %v, or is changed", err)
	}
}

// The proxy holds for the whole process, so this test runs alone.
func TestAPhoneCallsItsRelaysThroughTheProxy(t *testing.T) {
	n, proxy := dt.New(t, 1), porttest.Listen(t)
	dt.Check(SetProxy("http://" + proxy.Addr().String()))
	defer SetProxy("")
	if SetProxy("ftp://"+proxy.Addr().String()) == nil {
		t.Error("a proxy of an unknown kind was taken")
	}
	openPhone(t, n, "amina")
	conn := dt.Must(proxy.Accept())
	defer conn.Close()
	if asked := dt.Must(http.ReadRequest(bufio.NewReader(conn))); asked.Method != http.MethodConnect || !strings.Contains(string(n.Bundle.Bytes()), asked.Host) {
		t.Errorf("the proxy is asked to %s %s", asked.Method, asked.Host)
	}
}

func TestARestoredPhoneMayCallRelaysAgainUnlessItsDealSaysOtherwise(t *testing.T) {
	t.Parallel()
	for _, only := range []bool{false, true} {
		n, folder, backup := dt.Start(t, 1), NewFolder(t.TempDir(), []byte("sixteen or more bytes")), filepath.Join(t.TempDir(), "backup")
		pass := n.Enrol(dt.Must(card.ParseRequest(dt.Must(folder.CreateKeys("amina")))))[0]
		dealt := deal.Deal{Serial: 1, Only: only, Bridges: []string{"https://" + porttest.Listen(t).Addr().String() + "/secret"}}
		folder.SetBridgeLink(dt.Must(dealt.Seal(n.Bundle.Roster.Network, n.Enroller, pass.Card, [32]byte{1})).Link())
		dt.Check(folder.Join(pass.Bytes(), n.Bundle.Fingerprint()))
		lost := dt.Must(folder.Open(""))
		dt.Check(errors.Join(lost.Backup(backup, folder, "seven quiet herons"), lost.Close()))

		standby := NewFolderWithPassphrase(t.TempDir(), "seven quiet herons")
		dt.Check(standby.Restore(backup))
		phone := dt.Must(standby.Open(""))
		defer phone.Close()
		if !dt.Must(phone.device.Status()).Ways.Only {
			t.Fatal("it calls relays unasked")
		}
		if err := phone.AllowDirect(); errors.Is(err, device.ErrBridgesOnly) != only || dt.Must(phone.device.Status()).Ways.Only != only {
			t.Errorf("with a deal whose --only is %v, it gives %v", only, err)
		}
		if !only && !dt.Must(phone.SyncUntil(in(dt.Patience))) {
			t.Error("it does not reach its relays")
		}
	}
}

func TestTheDoctorsFindingsCanBeListed(t *testing.T) {
	t.Parallel()
	phone := openPhone(t, dt.Start(t, 1), "amina")
	dt.Must(phone.SyncUntil(in(dt.Patience)))
	if d := dt.Must(phone.Doctor(dt.Patience.Milliseconds())); d.Len() != 1 || d.At(0).Code != "healthy" || d.At(d.Len()) != nil {
		t.Errorf("it has %d findings, the first being %+v", d.Len(), d.At(0))
	}
}
