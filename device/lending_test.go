package device_test

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/deal"
	"tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/porttest"
)

// stranded opens a device that reaches its neighbours, but no address in the roster.
func stranded(t *testing.T, n *devicetest.Network, name string, roster []byte) *device.Device {
	return devicetest.Open(t, n.Folder(name), device.Options{GossipListen: "127.0.0.1:0",
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if strings.Contains(string(roster), address) {
				return nil, errors.New("there is no uplink")
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}})
}

func TestACampBorrowsAnUplink(t *testing.T) {
	t.Parallel()
	n, ctx := devicetest.Start(t, 1), devicetest.Context(t)
	folder, nearby := n.Folder("lena"), device.Options{GossipListen: "127.0.0.1:0"}
	lena := devicetest.Open(t, folder, nearby)
	amina := stranded(t, n, "amina", devicetest.Must(lena.ExportRoster()))
	n.Folder("far")
	save := func() {
		t.Helper()
		sent := devicetest.Must(amina.Send(ctx, "far", []byte("Road north is open"), ""))
		devicetest.Must(amina.Wait(ctx, sent.Pos, device.Saved))
	}
	awaitCutOff := func() {
		t.Helper()
		devicetest.Must(amina.WaitStatus(ctx, func(s device.Status) bool { return len(s.Connected) == 0 }))
	}
	if err := lena.Lend(200); !errors.Is(err, device.ErrBadLending) {
		t.Errorf("a cap without its unit: %v", err)
	}
	devicetest.Check(lena.Lend(1_000_000))
	devicetest.Camp(t, lena, amina)
	save()
	lent := lena.Lending()
	if way := devicetest.Must(amina.Status()).Ways.Way; way.Kind != device.ByLender || len(lent.Borrowers) != 1 || lent.Borrowers[0].Name != "amina" || lent.Used == 0 {
		t.Fatalf("amina is on %v, and lena has lent %+v", way, lent)
	}

	devicetest.Check(lena.Close())
	awaitCutOff()
	lena = devicetest.Open(t, folder, nearby)
	devicetest.Check(lena.Lend(1_000_000))
	const deposit = 1500 // is counted for each open link, and given back when it closes
	if again := lena.Lending(); again.Used == 0 || again.Used < lent.Used-deposit*int64(lent.Borrowers[0].Links) {
		t.Errorf("a restart made %+v of %+v", again, lent)
	}
	devicetest.Introduce(lena, amina)
	save()

	devicetest.Must(lena.Camp().New(ctx))
	awaitCutOff()
}

func TestABorrowerNeverLends(t *testing.T) {
	t.Parallel()
	n, ctx := devicetest.Start(t, 1), devicetest.Context(t)
	lena := n.Member("lena")
	roster := devicetest.Must(lena.ExportRoster())
	amina, bilal := stranded(t, n, "amina", roster), stranded(t, n, "bilal", roster)
	devicetest.Check(lena.Lend(1_000_000))
	devicetest.Check(amina.Lend(1_000_000))
	devicetest.Camp(t, lena, amina)
	devicetest.Must(amina.WaitStatus(ctx, func(s device.Status) bool { return len(s.Connected) == 3 }))

	devicetest.Check(bilal.Camp().Join(ctx, devicetest.Must(lena.Camp().Code())))
	devicetest.Introduce(amina, bilal) // he does not hear lena
	var wasConnected atomic.Bool
	go bilal.WaitStatus(ctx, func(s device.Status) bool {
		wasConnected.Store(len(s.Connected) > 0)
		return wasConnected.Load()
	})
	// Each refused dial is charged, so this is several for each relay, and less than one real link.
	for refused := false; !refused && ctx.Err() == nil && !wasConnected.Load(); time.Sleep(20 * time.Millisecond) {
		lent := amina.Lending()
		refused = lent.Used >= 1500 && lent.Borrowers[0].Links == 0
	}
	if wasConnected.Load() || ctx.Err() != nil {
		t.Errorf("bilal was not refused: amina has lent %+v", amina.Lending())
	}
}

// borrow returns once amina has her three links through lena.
func borrow(t *testing.T, n *devicetest.Network, lena *device.Device) (amina *device.Device) {
	amina = stranded(t, n, "amina", devicetest.Must(lena.ExportRoster()))
	devicetest.Check(lena.Lend(device.MinLending))
	devicetest.Camp(t, lena, amina)
	devicetest.Must(amina.WaitStatus(devicetest.Context(t), func(s device.Status) bool { return len(s.Connected) == 3 }))
	return amina
}

func TestABorrowerIsToldThatHerShareIsSpent(t *testing.T) {
	t.Parallel()
	n, ctx := devicetest.Start(t, 1), devicetest.Context(t)
	lena := n.Member("lena")
	amina := borrow(t, n, lena)
	n.Folder("far")
	photo := make([]byte, 2*device.MinLending)
	rand.Read(photo)
	devicetest.Must(amina.Send(ctx, "far", photo, ""))
	told := func(s device.Status) bool { return strings.Contains(device.Warning(s, time.Now()), "no more to lend") }
	devicetest.Must(amina.WaitStatus(ctx, told))
	devicetest.Check(lena.Lend(100 * device.MinLending))
	devicetest.Must(amina.WaitStatus(ctx, func(s device.Status) bool { return len(s.Connected) > 0 && !told(s) }))
}

func TestALenderThatMayUseOnlyBridgesEndsItsBorrowersDirectLinks(t *testing.T) {
	t.Parallel()
	n, ctx, dir := devicetest.Start(t, 1), devicetest.Context(t), t.TempDir()
	pass := n.Enrol(devicetest.Must(card.ParseRequest(devicetest.Must(device.Init(dir, "lena")))))[0]
	devicetest.Check(device.Join(dir, pass.Bytes(), n.Bundle.Fingerprint()))
	lena := devicetest.Open(t, dir, device.Options{GossipListen: "127.0.0.1:0"})
	amina := borrow(t, n, lena)
	devicetest.Check(lena.Lend(100 * device.MinLending))
	only := deal.Deal{Serial: 1, Only: true, Bridges: []string{"https://" + porttest.Listen(t).Addr().String() + "/silent"}}
	devicetest.Check(lena.AddBridges(ctx, devicetest.Must(only.Seal(n.Bundle.Roster.Network, n.Enroller, pass.Card, [32]byte{1})).Link()))
	devicetest.Must(amina.WaitStatus(ctx, func(s device.Status) bool { return len(s.Connected) == 0 }))
}
