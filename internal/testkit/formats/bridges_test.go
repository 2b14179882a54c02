package formats

import (
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/operator/bridges"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/gate"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/internal/protocol/card"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
)

// A part of the story that 3.0.0 added. Idris has taken his deal of bridges, and Lena's is still a link.

var dealtHosts = []string{"birds.test", "chess.test", "maps.test"}

const (
	retiredHost = "recipes.test"
	usualLinks  = 40
)

func (s *site) enrollerKey() ed25519.PrivateKey {
	return dt.Must(keyfile.Load(desk.KeyPath(s.path("desk")), keyfile.Enroller, passphrase))
}

func (s *site) phoneOf(name string) desk.Recipient {
	return desk.Recipient{Name: name, Card: dt.Must(card.ParsePass(s.read(name + ".pass"))).Card}
}

func (s *site) dealBridges() {
	dt.Check(durable.MkdirAll(s.path("gate")))
	key, folder := s.enrollerKey(), bridges.GateFolder(s.path("gate"))
	theGate := bridges.Gate{Address: addressOf("gate"), Secret: dt.Must(folder.Secret())}
	s.write("gate/url", []byte(theGate.URL()+"\n"))
	ledger := dt.Must(bridges.FileIn(s.path("desk"), key).Update(func(l *bridges.Ledger) error {
		for _, host := range dealtHosts {
			dt.Must(l.Add(host, theGate, false))
		}
		l.Retire([]*bridges.Bridge{dt.Must(l.Add(retiredHost, theGate, false))})
		_, err := l.Deal([]bridges.Wish{
			{Recipient: s.phoneOf("idris"), Team: new("north")}, {Recipient: s.phoneOf("lena"), Only: new(true)},
		}, roster.KeyOf(key), s.now())
		return err
	}))
	s.write("lena.link", []byte(dt.Must(ledger.Link("formats", key, s.phoneOf("lena")))))
	idris := s.device("idris")
	dt.Check(idris.AddBridges(dt.Context(s), dt.Must(ledger.Link("formats", key, s.phoneOf("idris")))))
	closeAll(idris)

	shut := httptest.NewRequest(http.MethodPut, "/?shut=true&bridge="+ledger.Bridges[retiredHost].ID(), nil)
	dt.Must(folder.ShutList()).Serve(nil).ServeHTTP(httptest.NewRecorder(), shut)
	usage := make(bridges.Usage)
	usage.Note(map[gate.Entrance]int{entranceOf(ledger, dealtHosts[0]): usualLinks}, storyTime)
	dt.Check(durable.WriteFile(folder.UsageFile(), dt.Must(json.Marshal(usage)), 0o600))
}

func entranceOf(l *bridges.Ledger, host string) gate.Entrance {
	return gate.Entrance(l.Bridges[host].ID())
}

func (s *site) bridgeLedger() *bridges.Ledger {
	return dt.Must(bridges.FileIn(s.path("desk"), s.enrollerKey()).Read())
}

func TestADealAndALinkStillGiveTheirBridges(t *testing.T) {
	eachNewSite(t, func(s *site) {
		idris, lena := s.device("idris"), s.device("lena")
		dt.Check(lena.AddBridges(dt.Context(s), string(s.read("lena.link"))))
		for d, only := range map[*device.Device]bool{idris: false, lena: true} {
			var hosts []string
			for _, bridge := range dt.Must(d.Bridges()) {
				hosts = append(hosts, bridge.Site)
			}
			slices.Sort(hosts)
			if status := dt.Must(d.Status()); !slices.Equal(hosts, dealtHosts) || status.Ways.Only != only {
				s.Errorf("%s has %q, and %+v", status.Name, hosts, status.Ways)
			}
		}
	})
}

func TestTheDeskRemembersItsBridges(t *testing.T) {
	eachNewSite(t, func(s *site) {
		l := s.bridgeLedger()
		if !slices.Equal(l.Knew("idris"), dealtHosts) || l.People["idris"].Team != "north" || !l.People["lena"].Only || l.Bridges[retiredHost].Use != bridges.Retired {
			s.Errorf("the ledger is %s", dt.Must(json.Marshal(l)))
		}
		if dt.Must(l.Link("formats", s.enrollerKey(), s.phoneOf("lena"))) != string(s.read("lena.link")) {
			s.Error("the same deal gives another link")
		}
	})
}

// Every site's configuration and every deal has a path that follows from the gate's secret.
func TestAGateKeepsItsPathsAndItsCounts(t *testing.T) {
	eachNewSite(t, func(s *site) {
		l, folder := s.bridgeLedger(), bridges.GateFolder(s.path("gate"))
		secret := dt.Must(folder.Secret())
		for host, bridge := range l.Bridges {
			if bridge.Gate != dt.Must(bridges.ParseGate(string(s.read("gate/url")))) || secret.Path(entranceOf(l, host)) != bridge.Path {
				s.Errorf("%s no longer leads to its gate", host)
			}
			if shut := dt.Must(folder.ShutList()).Has(entranceOf(l, host)); shut != (host == retiredHost) {
				s.Errorf("%s is shut: %t", host, shut)
			}
		}
		var usage bridges.Usage
		dt.Check(json.Unmarshal(dt.Must(os.ReadFile(folder.UsageFile())), &usage))
		if counts := usage.Note(nil, nextDay); counts[entranceOf(l, dealtHosts[0])].Usual != usualLinks {
			s.Errorf("the counts are %+v", counts)
		}
	})
}
