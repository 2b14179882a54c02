package holder

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

var (
	deskA, deskB, deskC = rostertest.NewKey(rand.Reader), rostertest.NewKey(rand.Reader), rostertest.NewKey(rand.Reader)
	now                 = rostertest.Epoch
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func listing(active ...ed25519.PrivateKey) *roster.Roster {
	r := &roster.Roster{Network: "test"}
	for _, key := range active {
		r.Enrollers = append(r.Enrollers, roster.KeyOf(key))
	}
	return r
}

func phone() *card.Request { return must(card.NewIdentity("amina", rand.Reader)).Public() }

func signed(by ed25519.PrivateKey, drafts ...*card.Card) (records []*card.Card) {
	for _, draft := range drafts {
		records = append(records, must(card.Parse(card.Reissue("test", by, draft, draft.Serial).Bytes())))
	}
	return records
}

func enrolled(by ed25519.PrivateKey, before []*card.Card, request *card.Request) []*card.Card {
	return append(slices.Clone(before), signed(by, must(Read("amina", before, listing(by)).Enrol(request, Leave{Replace: true}, now))...)...)
}

func TestWhoHoldsAName(t *testing.T) {
	one, two := phone(), phone()
	if bytes.Compare(one.Key[:], two.Key[:]) > 0 {
		one, two = two, one
	}
	issue := func(request *card.Request, serial uint64) *card.Card {
		return card.Issue("test", deskA, request, serial)
	}
	end := func(by ed25519.PrivateKey, request *card.Request) *card.Card {
		return signed(by, End("amina", card.Terms{Ends: []wire.KeyID{request.KeyID()}})...)[0]
	}
	for name, c := range map[string]struct {
		records []*card.Card
		want    *card.Request
	}{
		"the highest serial":           {[]*card.Card{issue(one, 1), issue(two, 2)}, two},
		"an end beats a higher card":   {[]*card.Card{end(deskA, one), issue(one, 9)}, nil},
		"so does a revocation":         {[]*card.Card{card.Revoke("test", deskA, issue(one, 1), 2), issue(one, 9)}, nil},
		"a lower card does not return": {[]*card.Card{issue(one, 1), issue(two, 2), end(deskA, two)}, nil},
		"a tie":                        {[]*card.Card{issue(one, 1), issue(two, 1)}, nil},
		"a tie that one side gave up":  {[]*card.Card{issue(one, 1), issue(two, 1), end(deskA, two)}, one},
		"a tie of the first release":   {[]*card.Card{issue(one, 1.8e9), issue(two, 1.8e9)}, two},
		"whose loser does not return":  {[]*card.Card{issue(one, 1.8e9), issue(two, 1.8e9), end(deskA, two)}, nil},
		"one key twice":                {[]*card.Card{issue(one, 1), card.Issue("test", deskB, one, 1)}, one},
		"a revocation wins a tie":      {[]*card.Card{card.Revoke("test", deskA, issue(one, 1), 2), issue(two, 2)}, nil},
		"a void end":                   {[]*card.Card{issue(one, 1), end(deskC, one)}, one},
		"a void card":                  {[]*card.Card{issue(one, 1), card.Issue("test", deskC, two, 2)}, one},
		"serial 0":                     {[]*card.Card{issue(one, 0)}, nil},
	} {
		for range 8 {
			mathrand.Shuffle(len(c.records), func(i, j int) { c.records[i], c.records[j] = c.records[j], c.records[i] })
			v := Judge(c.records, listing(deskA, deskB))
			short := Judge(v.Summary(wire.KeyID{}), listing(deskA, deskB))
			if (v.Holder == nil) != (c.want == nil) || c.want != nil && !v.Holds(c.want.KeyID()) || short.Holder != v.Holder {
				t.Fatalf("%s: the holder is %+v, and by the summary %+v", name, v.Holder, short.Holder)
			}
		}
	}
}

func TestARevocationEndsMoreKeysThanOneRecordHolds(t *testing.T) {
	var records []*card.Card
	for serial := range uint64(3 * card.MaxEnds) {
		records = append(records, card.Issue("test", deskA, phone(), serial+1))
	}
	ends := signed(deskA, must(Read("amina", records, listing(deskA)).Revoke(true, now))...)
	v := Judge(ends, listing(deskA))
	for _, c := range records {
		if !v.Ended(c.KeyID()) || !v.Wipes(c.KeyID()) {
			t.Fatalf("card %d is not ended and wiped", c.Serial)
		}
	}
}

func TestAStolenPhoneIsShownItsWipeAfterItsReplacement(t *testing.T) {
	stolen, next, r := phone(), phone(), listing(deskA)
	records := enrolled(deskA, nil, stolen)
	records = append(records, signed(deskA, must(Read("amina", records, r).Revoke(true, now))...)...)
	v := Judge(enrolled(deskA, records, next), r)
	if shown := Judge(v.Summary(stolen.KeyID()), r); !shown.Wipes(stolen.KeyID()) || shown.Wipes(next.KeyID()) {
		t.Error("the wipe misses its phone")
	}
	if len(v.Summary(next.KeyID())) != 1 {
		t.Error("anyone else is shown more than the one card")
	}
}

func TestAdoptionTakesNoVoidRecordOnItsOwnWord(t *testing.T) {
	stolen, next := phone(), phone()
	before := enrolled(deskA, nil, stolen)
	backup, void := Backup{Holder: before[0], Records: before}, enrolled(deskA, before, next)
	adopt := func(records []*card.Card, trust Trust) (Adoption, View) {
		a := Read("amina", records, listing(deskC)).Adopt(backup, trust, now)
		return a, Judge(append(signed(deskC, a.Drafts...), records...), listing(deskC))
	}
	if a, v := adopt(before, Trust{}); !v.Holds(stolen.KeyID()) || a.Doubts != nil {
		t.Errorf("with nothing against the backup: %+v", a)
	}
	if a, v := adopt(void, Trust{}); v.Holder != nil || len(a.Doubts) != 1 || v.Proof(stolen.Key) == nil || v.Proof(next.Key) != nil {
		t.Errorf("with a replacement that the backup lacks: %+v", a)
	}
	for _, request := range []*card.Request{stolen, next} {
		if a, v := adopt(void, Trust{Holders: map[wire.KeyID]bool{request.KeyID(): true}}); !v.Holds(request.KeyID()) || len(v.EndedKeys()) != 1 {
			t.Errorf("with a key named: %+v", a)
		}
	}
	if _, err := Read("amina", void, listing(deskC)).Enrol(stolen, Leave{Replace: true}, now); !errors.Is(err, ErrVoidEnd) {
		t.Errorf("the stolen phone's old request gave %v", err)
	}
}

func TestADeviceForgetsAnEndOnlyWithEveryEnroller(t *testing.T) {
	stolen := phone()
	for name, c := range map[string]struct {
		next    *roster.Roster
		forgets bool
	}{
		"its enroller is dropped": {listing(deskA, deskC), false},
		"all are disowned":        {listing(deskC), true},
		"the root is replaced":    {&roster.Roster{Version: roster.Window + 1, Enrollers: listing(deskA, deskC).Enrollers}, true},
	} {
		var epoch Epoch
		var m, stored Memory
		first := listing(deskA, deskB)
		epoch.Follow(first)
		m.Learn(signed(deskB, End("amina", card.Terms{Ends: []wire.KeyID{stolen.KeyID()}})...), first, &epoch, wire.KeyID{})
		must(0, wire.Unmarshal(wire.Marshal(nil, &m), &stored))
		epoch.Follow(c.next)
		stored.Learn([]*card.Card{card.Issue("test", deskC, stolen, 1)}, c.next, &epoch, wire.KeyID{})
		if v := stored.Judge(c.next, &epoch); v.Holds(stolen.KeyID()) != c.forgets {
			t.Errorf("%s: the holder is %+v", name, v.Holder)
		}
	}
}

func TestHistoryTakesOnlyEarlierRostersOfItsNetwork(t *testing.T) {
	authority := rostertest.New(rand.Reader, "test")
	cells, _ := rostertest.Cells(rand.Reader, 1)
	first := authority.Sign(roster.Roster{Cells: cells, Enrollers: listing(deskA).Enrollers})
	next := rostertest.Next(first, now.Add(time.Hour))
	next.Enrollers = listing(deskC).Enrollers
	second, twin := authority.Sign(next), rostertest.New(rand.Reader, "test").Sign(first.Roster.Clone())
	for name, data := range map[string][]byte{"a later roster": second.Bytes(), "another network's": twin.Bytes(), "junk": []byte("junk")} {
		if _, err := ParsePast(data, first); err == nil {
			t.Errorf("it took %s", name)
		}
	}
	var h History
	void := card.Issue("test", deskA, phone(), 1)
	h.Add(second)
	if void.Verify(h.Widen(second.Roster)) == nil {
		t.Error("a record of an unknown enroller is good")
	}
	if !h.Add(must(ParsePast(first.Bytes(), second))) || h.Add(first) || void.Verify(h.Widen(second.Roster)) != nil || len(h.Past(second.Roster)) != 1 {
		t.Error("the first roster does not prove its enroller's record, or is kept twice")
	}
}

func TestARoleOutlastsItsDeviceAndIsNeverGivenToSomebodysOwnName(t *testing.T) {
	enrol := func(by ed25519.PrivateKey, before []*card.Card, request *card.Request, role card.Role) []*card.Card {
		return append(slices.Clone(before), signed(by, must(Read("amina", before, listing(by)).Enrol(request, Leave{Replace: true, Role: role}, now))...)...)
	}
	roleOf := func(records []*card.Card, by ed25519.PrivateKey) card.Role {
		return Judge(records, listing(by)).Holder.Terms().Role
	}
	laptop := phone()
	slot := enrol(deskA, nil, laptop, Further(true))
	if role := roleOf(slot, deskA); role != (card.Role{JoinedMs: now.UnixMilli(), Duty: true}) {
		t.Fatalf("a further device has the role %+v", role)
	}
	if role := roleOf(enrol(deskA, slot, phone(), card.Role{}), deskA); !role.IsSlot() || !role.Duty {
		t.Errorf("its replacement has the role %+v", role)
	}
	if role := roleOf(enrol(deskB, slot, laptop, card.Role{}), deskB); role != roleOf(slot, deskA) {
		t.Errorf("under another enroller it has the role %+v", role)
	}
	if role := roleOf(enrol(deskA, enrolled(deskA, nil, phone()), phone(), Further(true)), deskA); role != (card.Role{}) {
		t.Errorf("a person's own name got the role %+v", role)
	}
}
