package mobile

import (
	"bytes"
	"net"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/deal"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/porttest"
)

type recorder chan *Incoming

func (r recorder) OnReceived(m *Incoming) { r <- m }
func (recorder) OnProgressed(*Outgoing)   {}
func (recorder) OnStatus(*Status)         {}
func (recorder) OnRefresh()               {}

func in(d time.Duration) int64 { return time.Now().Add(d).UnixMilli() }

func TestABackgroundSync(t *testing.T) {
	n := dt.Start(t, 1)
	bilal, phone := n.Device("bilal"), dt.Must(Open(n.Folder("amina"), ""))
	defer phone.Close()
	heard := make(recorder, 1)
	phone.Listen(heard)
	dt.Must(bilal.Send(dt.Context(t), "amina", []byte("ping"), ""))
	if m := <-heard; string(m.Body) != "ping" || dt.Must(phone.NextIncoming(0)).MessageID != m.MessageID {
		t.Errorf("heard %+v", m)
	}
	if m := dt.Must(phone.NextIncoming(1)); m != nil {
		t.Errorf("past the end: %+v", m)
	}

	dt.Must(phone.Send("bilal", []byte("pong"), ""))
	if !dt.Must(phone.SyncUntil(in(dt.Patience))) || dt.Must(phone.NextOutgoing(0)).State == "queued" {
		t.Errorf("the sync did not finish: %+v", dt.Must(phone.Status()))
	}

	n.StopRelays()
	dt.Must(phone.Send("bilal", []byte("stranded"), ""))
	if dt.Must(phone.SyncUntil(in(3 * time.Second))) {
		t.Error("a sync with no relays reported success")
	}
}

func TestAPhoneJoinsCarriesARosterAndDeletesMail(t *testing.T) {
	n, dir := dt.Start(t, 1), t.TempDir()
	if err := JoinByInvitation(dir, "DRIFTWOOD:AAAA", in(time.Second)); err == nil {
		t.Error("a damaged invitation was taken")
	}
	pass := n.Enrol(dt.Must(card.ParseRequest(dt.Must(CreateKeys(dir, "amina")))))[0].Bytes()
	if Join(dir, pass, "another") == nil {
		t.Error("joined a network with another fingerprint")
	}
	dt.Check(Join(dir, pass, n.Bundle.Fingerprint()))
	phone, heard := dt.Must(Open(dir, "")), make(recorder, 1)
	defer phone.Close()
	phone.Listen(heard)
	phone.NetworkChanged()
	dt.Must(n.Device("bilal").Send(dt.Context(t), "amina", []byte("ping"), ""))
	dt.Check(phone.DeleteIncoming((<-heard).Pos))
	if m, gap := dt.Must(phone.NextIncoming(0)), dt.Must(phone.GapAt(0)); m != nil || gap != nil {
		t.Errorf("a deleted message left %+v and the gap %+v", m, gap)
	}

	n.StopRelays()
	neighbour := dt.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer neighbour.Close()
	phone.SetNeighbours(" " + neighbour.Addr().String() + " ")
	renewed := n.Renew(time.Hour).Bytes()
	dt.Check(phone.ImportRoster(renewed))
	if !bytes.Equal(dt.Must(phone.ExportRoster()), renewed) {
		t.Error("the exported roster is not the imported one")
	}
	dt.Check(neighbour.(*net.TCPListener).SetDeadline(time.Now().Add(dt.Patience)))
	dt.Must(neighbour.Accept()).Close()
}

func TestMailThatCannotMoveDoesNotHoldUpASync(t *testing.T) {
	t.Parallel()
	n := dt.New(t, 1)
	phone := dt.Must(Open(n.Folder("amina"), ""))
	defer phone.Close()
	typo := dt.Must(phone.Send("bilall", []byte("written offline"), ""))
	n.StartRelays()
	if !dt.Must(phone.SyncUntil(in(dt.Patience))) {
		t.Errorf("the sync did not finish: %+v", dt.Must(phone.NextOutgoing(0)))
	}
	if got := dt.Must(phone.Cancel(typo.Pos)); got.State != "cancelled" || dt.Must(phone.Status()).Unsaved != 0 {
		t.Errorf("after cancelling it is %+v", got)
	}
	if dt.Must(phone.CanResume(1, "")) {
		t.Error("an app may go on from a position that the inbox has not reached")
	}
}

func TestASyncNeedsRelaysThatVouchForTheRoster(t *testing.T) {
	t.Parallel()
	n := dt.New(t, 4)
	dir, home := n.Folder("amina"), n.Bundle.Roster.Home("amina")
	for cell := range n.Bundle.Roster.Cells {
		if cell != home {
			n.Withdraw(cell)
		}
	}
	n.StartRelays()
	phone := dt.Must(Open(dir, ""))
	defer phone.Close()
	if dt.Must(phone.SyncUntil(in(5 * time.Second))) {
		t.Error("a sync succeeded with every other cell down")
	}
}

func TestAPhoneTakesBridgeLinks(t *testing.T) {
	n, folder := dt.New(t, 1), NewFolder(t.TempDir(), bytes.Repeat([]byte{7}, 32))
	pass := n.Enrol(dt.Must(card.ParseRequest(dt.Must(folder.CreateKeys("amina")))))[0]
	link := func(serial uint64, site string) string {
		dealt := deal.Deal{Serial: serial, Only: true, Bridges: []string{"https://" + site + "/secret"}}
		return dt.Must(dealt.Seal(n.Bundle.Roster.Network, n.Enroller, pass.Card, [32]byte{1})).Link()
	}
	first, second := porttest.Listen(t).Addr().String(), porttest.Listen(t)
	folder.SetBridgeLink(link(1, first))
	dt.Check(folder.Join(pass.Bytes(), n.Bundle.Fingerprint()))
	phone := dt.Must(folder.Open(""))
	defer phone.Close()
	if held := dt.Must(phone.Bridges()); held.Len() != 1 || held.At(0).Site != first || held.At(1) != nil {
		t.Errorf("it has joined with %+v", held)
	}
	scanned := link(2, second.Addr().String())
	dt.Check(phone.AddBridges(scanned))
	dt.Must(second.Accept()).Close()
	if !IsBridgeLink(scanned) || IsBridgeLink("DRIFTWOOD:AAAA") || phone.AddBridges(link(1, first)) == nil {
		t.Error("a link was misjudged")
	}
}
