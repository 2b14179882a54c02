package signer

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

const day = 24 * time.Hour

var passphrase = keyfile.Passphrase{Text: "secret", WorkFactor: 2}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// An office is a signer that has signed version 1, and its only successor.
type office struct {
	*Signer
	t     testing.TB
	heir  *Successor
	terms Terms
}

func newOffice(t testing.TB, cells int, changes ...func(*Plan)) *office {
	o := &office{t: t, heir: newSuccessor(t), terms: Terms{Now: rostertest.Epoch}}
	dir := t.TempDir()
	must(Init(dir, "tideline", Charter{Successors: []roster.Commitment{o.heir.Fingerprint()}}, passphrase))
	o.Signer = must(Open(dir))
	t.Cleanup(func() { o.Close() })
	if err := o.Unlock(passphrase); err != nil {
		t.Fatal(err)
	}
	first := roster.Roster{Enrollers: []roster.Key{newRelay("e").Key}}
	first.Cells, _ = rostertest.Cells(rand.Reader, cells)
	plan := PlanOf(&first)
	for _, change := range changes {
		change(&plan)
	}
	o.sign(o.Plan(plan, o.terms))
	return o
}

func newSuccessor(t testing.TB) *Successor {
	return must(Keygen(filepath.Join(t.TempDir(), "s.key"), passphrase))
}

func newRelay(name string) roster.Relay {
	relay, _ := rostertest.NewRelay(rand.Reader, name)
	return relay
}

func (o *office) sign(d *Draft, err error) *roster.Roster {
	o.t.Helper()
	if err != nil {
		o.t.Fatal(err)
	}
	return must(o.Sign(d)).Roster
}

func (o *office) plan(change func(*Plan)) (*Draft, error) {
	p := PlanOf(o.last.Roster)
	change(&p)
	return o.Plan(p, o.terms)
}

func (o *office) burn(name string) *roster.Roster {
	o.t.Helper()
	return o.sign(o.Burn([]string{name}, []roster.Relay{newRelay(name + "x")}, o.terms))
}

func refused(t *testing.T, words string) func(*Draft, error) {
	return func(_ *Draft, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got the error %v, want one with %q", err, words)
		}
	}
}

func TestOneVersionIsNeverSignedTwice(t *testing.T) {
	o := newOffice(t, 1)
	first, second := must(o.Renew(o.terms)), must(o.Renew(Terms{Now: o.terms.Now, ValidFor: day}))
	o.sign(first, nil)
	if _, err := o.Sign(second); err == nil {
		t.Error("version 2 was signed again")
	}
	if _, err := Open(o.dir); !errors.Is(err, durable.ErrLocked) {
		t.Errorf("a second signer got %v", err)
	}
	o.Close()
	o.Signer = must(Open(o.dir))
	if d := must(o.Renew(o.terms)); d.Roster.Version != 3 {
		t.Errorf("version %d after a restart", d.Roster.Version)
	}
}

func TestNothingIsReleasedUnloggedOrUnverified(t *testing.T) {
	o := newOffice(t, 1)
	edited := must(o.Renew(o.terms))
	edited.Roster.Cells[0].Relays[1].Key = roster.Key{1}
	if b, err := o.Sign(edited); b != nil || err == nil {
		t.Error("an edited draft was signed")
	}
	root := o.root
	o.root = rostertest.NewKey(rand.Reader)
	if b, err := o.Sign(must(o.Renew(o.terms))); b != nil || err == nil {
		t.Error("a signature by the wrong key was released")
	}
	o.root = root
	if err := os.Mkdir(o.LogPath(2), 0o700); err != nil {
		t.Fatal(err)
	}
	if b, err := o.Sign(must(o.Renew(o.terms))); b != nil || err == nil {
		t.Error("a roster was released without its log")
	}
}

func TestRemovedKeysNeverReturn(t *testing.T) {
	o := newOffice(t, 2)
	first := o.last.Roster
	o.burn("c01-b")
	o.terms.Now = o.terms.Now.Add(DefaultMaxLife)
	if r := o.sign(o.Renew(o.terms)); len(r.Removed) != 1 {
		t.Error("the relay left the list within a roster's longest life")
	}
	o.terms.Now = o.terms.Now.Add(time.Second)
	if r := o.sign(o.Renew(o.terms)); len(r.Removed) != 0 {
		t.Error("the relay is still listed")
	}
	burned, enroller := first.Cells[0].Relays[1], first.Enrollers[0]
	refused(t, "used before")(o.Burn([]string{"c02-a"}, []roster.Relay{burned}, o.terms))
	refused(t, "used before")(o.plan(func(p *Plan) { p.Enrollers = append(p.Enrollers, burned.Key) }))
	refused(t, "another cell")(o.plan(func(p *Plan) {
		p.Cells[0].Relays[0], p.Cells[1].Relays[0] = p.Cells[1].Relays[0], p.Cells[0].Relays[0]
	}))
	refused(t, "successor")(o.plan(func(p *Plan) { p.Cells[0].Relays[0].Key = roster.KeyOf(o.heir.key) }))
	refused(t, "void every")(o.plan(func(p *Plan) { p.Enrollers = nil }))

	o.sign(o.plan(func(p *Plan) { p.Enrollers, p.RetiredEnrollers = []roster.Key{newRelay("e").Key}, p.Enrollers }))
	refused(t, "was retired")(o.plan(func(p *Plan) { p.Enrollers, p.RetiredEnrollers = []roster.Key{enroller}, nil }))
	disowning := must(o.plan(func(p *Plan) { p.RetiredEnrollers = nil }))
	if !strings.Contains(disowning.String(), "is void") {
		t.Errorf("no warning in:\n%s", disowning)
	}
	o.sign(disowning, nil)
	refused(t, "used before")(o.plan(func(p *Plan) { p.RetiredEnrollers = []roster.Key{enroller} }))
}

func TestRelaysKeepTheirSeatsAndCellsTheirDates(t *testing.T) {
	o := newOffice(t, 2)
	old, fresh := o.last.Roster.Cells[0].Relays, newRelay("d")
	o.terms.Now = o.terms.Now.Add(day)
	added := o.terms.Now
	o.sign(o.plan(func(p *Plan) {
		p.Cells[0].Relays = []roster.Relay{old[2], old[0], fresh}
		p.Cells[1] = PlanCell{Name: "new", Relays: []roster.Relay{newRelay("x"), newRelay("y"), newRelay("z")}}
	}))
	o.terms.Now = o.terms.Now.Add(day)
	r := o.sign(o.Renew(o.terms))
	if got := r.Cells[0].Relays; got[0].Key != old[0].Key || got[1].Key != fresh.Key || got[2].Key != old[2].Key {
		t.Errorf("the seats are %v", got)
	}
	if !r.Cells[0].Added.IsZero() || !r.Cells[1].Added.Equal(added) || len(r.Removed) != 4 {
		t.Errorf("cells %v, removed %v", r.Cells, r.Removed)
	}
	for _, gone := range r.Removed {
		if gone.Awaited != (gone.Cell == "c02") || gone.Version != 2 || !gone.At.Equal(added) {
			t.Errorf("%+v", gone)
		}
	}
}

func TestEveryRelayOf100CellsIsReplacedTenTimesAndABurnStaysSmall(t *testing.T) {
	o := newOffice(t, 100)
	for round := range 10 {
		before := o.last
		o.sign(o.plan(func(p *Plan) {
			for i := range 300 {
				p.Cells[i/3].Relays[i%3] = newRelay(fmt.Sprint("r", round, "-", i))
			}
		}))
		t.Logf("%d removed: %d bytes whole, %d as a difference", len(o.last.Roster.Removed), len(o.last.Update(before.Rank())), len(o.last.Difference(before.Base())))
	}
	held := o.last
	r, difference := o.burn("r9-7"), o.last.Difference(held.Base())
	t.Logf("a burn then takes %d bytes", len(difference))
	if _, err := held.Advance(difference); err != nil || len(r.Removed) != 3001 || len(difference) > 600 {
		t.Errorf("%d relays are listed as removed: %v", len(r.Removed), err)
	}
}

func TestBurnSignsWithEveryListFull(t *testing.T) {
	o := newOffice(t, roster.MaxCells)
	o.burn("c01-a")
	const eachTime = roster.MaxRemoved / 4
	for from := 0; from < roster.MaxRemoved; from += eachTime {
		o.sign(o.plan(func(p *Plan) {
			for i := range min(eachTime, roster.MaxRemoved-1-from) {
				p.Cells[1+i/3].Relays[i%3] = newRelay(fmt.Sprint("n", from+i))
			}
		}))
	}
	o.sign(o.plan(func(p *Plan) {
		for i := range roster.MaxMirrors {
			p.Mirrors = append(p.Mirrors, fmt.Sprint("https://mirror.test/", i))
		}
		p.Site, p.Authority = appSite, "https://authority.test/dir"
		for i := range roster.MaxPushServices {
			p.PushServices = append(p.PushServices, fmt.Sprintf("*.push%d.test", i))
		}
		for len(p.Enrollers) < roster.MaxEnrollers {
			p.Enrollers = append(p.Enrollers, newRelay("e").Key)
		}
		for range roster.MaxRetiredEnrollers {
			p.RetiredEnrollers = append(p.RetiredEnrollers, newRelay("e").Key)
		}
	}))
	for _, more := range []func(*Plan){
		func(p *Plan) { p.Mirrors = append(p.Mirrors, "https://mirror.test/") },
		func(p *Plan) { p.PushServices = append(p.PushServices, "push.test") },
		func(p *Plan) { p.Enrollers = append(p.Enrollers, newRelay("e").Key) },
		func(p *Plan) { p.RetiredEnrollers = append(p.RetiredEnrollers, newRelay("e").Key) },
		func(p *Plan) {
			p.Cells = append(p.Cells, PlanCell{Name: "z", Relays: []roster.Relay{newRelay("x"), newRelay("y"), newRelay("z")}})
		},
	} {
		refused(t, "the limit is")(o.plan(more))
	}
	held := o.last
	o.burn("c400-a")
	r := o.burn("c399-a")
	if last := r.Removed[len(r.Removed)-1]; len(r.Removed) != roster.MaxRemoved || last.Name != "c399-a" || r.Removed[0].Name != "c02-a" {
		t.Errorf("%d removed, from %s to %s", len(r.Removed), r.Removed[0].Name, last.Name)
	}
	if _, err := held.Advance(o.last.Update(held.Rank())); err != nil {
		t.Error(err)
	}
	if read, err := roster.Parse(o.last.Bytes()); err != nil || !read.Roster.SameMembers(r) || len(read.Roster.Web.PushHosts()) != roster.MaxPushServices {
		t.Errorf("its file does not read back: %v", err)
	}
}

func TestDates(t *testing.T) {
	o := newOffice(t, 1)
	today := o.terms.Now
	r := o.sign(o.Renew(Terms{Now: today.Add(900 * time.Millisecond), ValidFor: 1500 * time.Millisecond}))
	if !r.Issued.Equal(today) || r.Expires.Sub(r.Issued) != 2*time.Second {
		t.Errorf("from %v to %v", r.Issued, r.Expires)
	}
	o.terms.Now = today.AddDate(70, 0, 0)
	if d := must(o.Renew(o.terms)); !strings.Contains(d.String(), "January 2100") || len(d.Warnings) != 1 {
		t.Errorf("no warning in:\n%s", d)
	}
	o.burn("c01-a")
	refused(t, "--new-clock-epoch")(o.Renew(Terms{Now: today}))
	if r := o.sign(o.Renew(Terms{Now: today, NewClockEpoch: true})); r.ClockEpoch != 1 || !r.Removed[0].At.Equal(today) {
		t.Errorf("epoch %d, removed at %v", r.ClockEpoch, r.Removed[0].At)
	}
	if r := o.sign(o.Renew(Terms{Now: today})); r.ClockEpoch != 1 {
		t.Error("the epoch was not carried over")
	}
}

func TestSuccessionGoesOnAfterABreak(t *testing.T) {
	o := newOffice(t, 1)
	stolen := o.last.Roster.Clone()
	stolen.Version = roster.Window - 1
	misled := must(roster.Sign(o.chain, &stolen, o.root))

	dir, charter := t.TempDir(), Charter{Successors: []roster.Commitment{newSuccessor(t).Fingerprint()}}
	p := must(Propose(o.last, charter))
	if err := p.Save(dir, passphrase); err != nil {
		t.Fatal(err)
	}
	must(o.heir.Approve(p)) // and then the power fails
	if _, err := o.heir.Approve(must(Propose(o.last, charter))); err == nil {
		t.Error("a second record of one generation was signed")
	}
	p = must(Resume(dir))
	if _, err := p.Complete(dir); err == nil {
		t.Fatal("the ceremony ended without an approval")
	}
	if err := p.Add(must(o.heir.Approve(p))); err != nil || !p.Matches(o.last, charter) {
		t.Fatal(err)
	}
	s := must(p.Complete(dir))
	defer s.Close()
	if err := s.Unlock(passphrase); err != nil {
		t.Fatal(err)
	}
	back, err := misled.Advance(must(s.Sign(must(s.Renew(o.terms)))).Bytes())
	if err != nil || back.Roster.Version != roster.Window+1 {
		t.Errorf("the thief's roster was not overtaken: %v", err)
	}
}

func TestPlanAsEditorsSaveIt(t *testing.T) {
	want := PlanOf(newOffice(t, 2).last.Roster).String()
	for _, saved := range []string{want, "\ufeff" + strings.ReplaceAll(want, "\n", " \r\n"), strings.ReplaceAll(want, `= "`, "=\u00a0“ ")} {
		if got, err := ParsePlan([]byte(saved)); err != nil || got.String() != want {
			t.Errorf("%q gave %v, %v", saved, got, err)
		}
	}
}

func FuzzFiles(f *testing.F) {
	o := newOffice(f, 1)
	p := must(Propose(o.last, Charter{Successors: []roster.Commitment{newSuccessor(f).Fingerprint()}}))
	f.Add([]byte(PlanOf(o.last.Roster).String()))
	f.Add(fmt.Appendf(nil, "name = 'a'\nkey = '%s'\naddresses = ['a.test:1']", newRelay("a").Key))
	f.Add(p.Bytes())
	f.Add(must(o.heir.Approve(p)))
	f.Fuzz(func(t *testing.T, data []byte) {
		ParseRelay(data)
		ParseProposal(data)
		must(ParseProposal(p.Bytes())).Add(data)
		plan, err := ParsePlan(data)
		if err != nil {
			return
		}
		if d, err := o.Plan(plan, o.terms); err == nil {
			if _, err := roster.Sign(o.chain, &d.Roster, o.root); err != nil {
				t.Fatalf("a draft that passed cannot be signed: %v", err)
			}
		}
	})
}

// Whatever stands in a folder's files, the signer does not go back to a version that it has used.
func FuzzFolder(f *testing.F) {
	o := newOffice(f, 1)
	first := o.last
	o.burn(first.Roster.Cells[0].Relays[0].Name)
	o.Close()
	recordsPath := filepath.Join(o.dir, recordsName)
	records := must(os.ReadFile(recordsPath))
	f.Add(records, o.last.Bytes())
	f.Add(records, first.Bytes())
	f.Fuzz(func(t *testing.T, records, newest []byte) {
		if err := errors.Join(os.WriteFile(recordsPath, records, 0o600), os.WriteFile(o.LogPath(2), newest, 0o600)); err != nil {
			t.Fatal(err)
		}
		o.log.lastListed(first.Roster.Enrollers)
		s, err := Open(o.dir)
		if err != nil {
			return
		}
		defer s.Close()
		if s.nextVersion() <= 2 {
			t.Fatalf("version %d would be signed again", s.nextVersion())
		}
		s.Renew(o.terms)
	})
}
