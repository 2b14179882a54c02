package desk

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/lab/diskless"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
)

func TestALedgerOutlivesTheLossOfAnyOnePage(t *testing.T) {
	o := newOffice(t)
	o.enrol(o.first, phone("amina"), false, nil)
	path := ledgerPath(o.first.folder.String())
	rows := func() (all string) {
		err := o.first.folder.Use(func(store kv.Backend) error {
			return store.Scan(nil, nil, func(key, value []byte) bool { all += string(key) + string(value); return true })
		})
		if err != nil {
			t.Fatal(err)
		}
		return all
	}
	want, file := rows(), string(must(os.ReadFile(path)))
	agesPath := withAges(o.first.folder.String()).AgesPath
	ages := must(os.ReadFile(agesPath))
	for at := 0; at < len(file); at += 4096 {
		must(0, os.WriteFile(agesPath, ages, 0o600)) // or the file would be older than the last repair
		if err := os.WriteFile(path, []byte(file[:at]+strings.Repeat("\xff", 512)+file[at+512:]), 0o600); err != nil {
			t.Fatal(err)
		}
		if rows() != want {
			t.Errorf("damage at byte %d changed the ledger", at)
		}
	}
}

func TestADamagedLedgerSaysWhatToDo(t *testing.T) {
	o := newOffice(t)
	o.enrol(o.first, phone("amina"), false, nil)
	path := ledgerPath(o.first.folder.String())
	file := string(must(os.ReadFile(path)))
	for what, damaged := range map[string]string{
		"its pages": file[:2*os.Getpagesize()] + strings.Repeat("\xff", len(file)),
		"all of it": "",
	} {
		if err := os.WriteFile(path, []byte(damaged), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := o.first.Enrol(t.Context(), o.Bundle, []*card.Request{phone("amina").Public()}, Leave{})
		if !errors.Is(err, kv.ErrDamaged) || !strings.Contains(err.Error(), "Restore it from a backup") {
			t.Errorf("damage to %s gave %v", what, err)
		}
	}
}

// A row that does not parse fails its transaction.
func FuzzLedgerRows(f *testing.F) {
	o := newOffice(f)
	o.enrol(o.first, phone("amina"), false, nil)
	secret := o.invite("amina", true).Secret
	id := secret.ID()
	keys := [3]string{entryPrefix + "amina", invitationPrefix + "amina", idKey(id)}
	err := transact(o.first.folder, o.Bundle, func(l *ledger) error {
		f.Add(l.get(keys[0]), l.get(keys[1]), l.get(keys[2]))
		return nil
	})
	if err != nil {
		f.Fatal(err)
	}
	from := &caller{call: invite.NewCall(secret, nil), text: phone("amina").Request()}
	f.Fuzz(func(t *testing.T, entryRow, invitationRow, idRow []byte) {
		l := &ledger{store: new(diskless.Backend), written: map[string][]byte{keys[0]: entryRow, keys[1]: invitationRow, keys[2]: idRow}}
		e, invited := l.entry("amina"), l.invitation("amina")
		damaged := entryRow != nil && wire.Unmarshal(entryRow, new(entry)) != nil
		if (damaged || invited == nil && invitationRow != nil) && l.failure == nil {
			t.Fatal("a damaged row passes for an absent one")
		}
		if issued := l.issued(id); issued != nil && issued.Name == e.name && l.failure == nil {
			c := &command{joiners: make(map[string]joiner), Desk: o.first, roster: o.Bundle.Roster, entries: map[string]*entry{e.name: e},
				results: map[string]*Outcome{e.name: {}}, met: make(map[wire.Signature]bool)}
			if refusal, again := c.redeem(l, from); refusal == invite.Granted && !again && issued.Expires.Before(o.now.Add(time.Second)) {
				t.Fatal("an expired invitation was redeemed")
			}
		}
	})
}

func TestALedgerWithoutAnIndexOfEndsGetsOne(t *testing.T) {
	o := newOffice(t)
	o.enrol(o.first, phone("bilal"), false, nil)
	o.enrol(o.first, phone("amina"), false, nil)
	must(o.first.Revoke(t.Context(), o.Bundle, []string{"amina"}, false))
	must(0, o.first.folder.Use(func(store kv.Backend) error {
		return store.Commit([]kv.Write{{Key: []byte(endPrefix + "amina")}, {Key: []byte(formatKey), Value: []byte(unindexedFormat)}})
	}))
	for range 2 { // the second time it is stored
		must(0, transact(o.first.folder, o.Bundle, func(l *ledger) error {
			if got := strings.Join(l.names(endPrefix), " "); got != "amina" {
				t.Errorf("the ended names are %q", got)
			}
			return nil
		}))
	}
}
