//go:build long

package sim

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Each clause of rule 23, and an edit of the code that takes it out.
var clauses = []struct{ name, file, old, new string }{
	{"an end beats any card", "protocol/holder/view.go", "case v.Ended(e.id) || v.lostOldTie(e):", "case v.lostOldTie(e):"},
	{"a replacement ends the keys before it", "protocol/holder/decide.go", "ends := n.everyKey()", "var ends []wire.KeyID"},
	{"an end counts only while its signer is listed", "protocol/holder/view.go", "if e.standing == card.Void {\n", "if e.standing == card.Void {\nv.ended = append(v.ended, Ends(c)...)\n"},
	{"revocations win ties", "protocol/holder/view.go", "case e.Revoked:\n\t\t\treturn entry{}", "case e.Revoked:"},
	{"tied keys serve nobody", "protocol/holder/view.go", "case first.id != e.id:\n\t\t\treturn entry{}", "case first.id != e.id:"},
	{"a desk refuses an ended key", "protocol/holder/decide.go", "case n.Gone(id):", "case false:"},
	{"and one whose end is void", "protocol/holder/decide.go", "case n.Void.Gone(id) && !leave.Trust:", "case false:"},
	{"a desk reads two owners", "operator/desk/read.go", "; c.heard(c.last, cell).quorate() {\n\t\t\tc.names", "; cell >= 0 {\n\t\t\tc.names"},
	{"that list it as active", "operator/desk/owners.go", "if answer.Version != v.roster.Version {", "if false {"},
	{"and that have caught up", "operator/desk/owners.go", "v.complete && answer.Complete", "true"},
	{"a desk that finds a rival ends its own key", "operator/desk/publish.go", "if c.yield(e) || ", "if "},
	{"and gives no pass", "operator/desk/enrol.go", "\t\treturn nil, ErrLost\n", "\t\tfor _, own := range c.entries[request.Name].records {\nif own.Key == request.Key {\nreturn own, nil\n}\n}\n"},
	{"revoke repeats until it is highest", "operator/desk/revoke.go", "if own == nil {", "if own == nil || true {"},
	{"two owners make a record stored", "operator/desk/publish.go", "(showing & c.heard(c.last, cell)).quorate()", "showing != 0"},
	{"all three make it done", "operator/desk/publish.go", "absent(c.roster.Cells[cell], showing&c.last.complete[cell])", "nil"},
	{"when they have shown it again", "operator/desk/publish.go", "confirmed[name] < 2", "false"},
	{"a record that reached nobody is taken back", "operator/desk/resume.go", "if !movedOn(&without, t.record) && (", "if true || ("},
	{"and so is one that no trial covers", "operator/desk/resume.go", "return record.Serial >= held.Serial &&", "return false &&"},
	{"a note stays while a key can hold the name", "operator/desk/note.go", " && c.isEnded(e)", ""},
	{"or has escaped an order to wipe", "operator/desk/note.go", " && result.Unwiped == nil", ""},
	{"and the name is not given out meanwhile", "operator/desk/enrol.go", "c.checkWiped(e); err != nil", "c.checkWiped(e); false"},
	{"revoke fails while an owner may lack it", "operator/desk/revoke.go", "len(o.serving) == 0", "true"},
	{"and so does a replacement", "operator/desk/enrol.go", "result.Err == nil && leave.Replace", "false"},
	{"the operator's roster seats the owners", "operator/desk/read.go", "s.complete[cell] &^ strangers(c.Own, c.roster.Cells[cell])", "s.complete[cell]"},
	{"a serial passes all of the first release's", "protocol/holder/decide.go", "return pastDated", "return serial + 1"},
	{"an invitation dies when its name's serial rises", "protocol/holder/decide.go", "v.Serial <= made.Serial && ", ""},
	{"or when it is withdrawn", "protocol/holder/decide.go", " && v.Withdrawal <= made.Withdrawal", ""},
	{"invite gives the owners what it read", "operator/desk/invitations.go", "return !e.unconfirmed &&", "return true || !e.unconfirmed &&"},
	{"an enroller is retired before it is dropped", "operator/desk/enrollers.go", "if len(active) > 0 {", "if false {"},
	{"and its records are signed again", "operator/desk/enrollers.go", "if keepsDesks && slices.Contains(uncarried, [4]byte(key[:])) {", "if keepsDesks && len(uncarried) < 0 {"},
	{"at every owner", "operator/desk/enrollers.go", "return err != nil }); i >= 0 {", "return err != nil }); i >= len(errs) {"},
	{"adopt heeds the records that the backup lacks", "protocol/holder/adopt.go", "case len(doubts) > 0:", "case len(doubts) < 0:"},
	{"adopt signs no void end", "protocol/holder/adopt.go", "slices.Clone(backup.Ended)", "append(n.Void.EndedKeys(), backup.Ended...)"},
	{"adopt signs no void card unasked", "protocol/holder/adopt.go", "if e.HasKey() && trust.Holders[e.id] &&", "if e.HasKey() && (trust.Holders[e.id] || !n.Given() && n.Void.Holds(e.id)) &&"},
	{"desks publish the keys that their ledgers ended", "operator/desk/upgrade.go", "slices.Clone(e.inherited.ended)", "[]wire.KeyID{}"},
	{"relays copy void records", "relay/cards/spread.go", " || d.Provable(c) && bringsVoid(from)", ""},
	{"and the rosters that prove them", "relay/replicate/courier.go", "if c.pastSent != len(past) {", "if false {"},
	{"a desk reads those again from a relay that was catching up", "operator/desk/owners.go", "v.sharedWith[relay] = v.complete", "v.sharedWith[relay] = true"},
	{"the signer refuses a key that it has dropped", "operator/signer/draft.go", "d.checkKeys(next); err != nil", "d.checkKeys(next); false"},
	{"publish compares a roster with the live one", "operator/ops/stale.go", "case len(r.Undone) > 0:", "case false:"},
	{"and, whatever the operator overrides, with her own", "operator/ops/stale.go", "case missesOwn && r.Live != nil:", "case false:"},
	{"and refuses a wrong date", "operator/ops/dates.go", "lead > roster.ClockSlack", "false"},
	{"a relay is ready only after a cellmate's records", "relay/replicate/courier.go", "\tif c.suppliesCards() {\n", "\tif c.toMate() {\nrd.steps = append(rd.steps, func() { c.tellFinished(rd) })\n}\nif c.suppliesCards() {\n"},
	{"a replacement copies from two of its cell", "relay/cards/witnesses.go", "vouched, silent := mates.vouched, ", "vouched, silent := mates.vouched+1, "},
	{"and so does a store that went back", "relay/cards/filling.go", "next = filling{loss: lostSince}", "next.loss = lostSince"},
	{"or from two of another", "relay/cards/witnesses.go", "return t.vouched >= 2 }", "return t.vouched >= 1 && t.offered == 1 && t != mates || t.vouched >= 2 }"},
	{"which have the end too before it is done", "operator/desk/publish.go", "len(c.roster.Cells) > 1 {\n\t\t\t\t\te.", "len(c.roster.Cells) < 0 {\n\t\t\t\t\te."},
	{"and did not leave long ago", "relay/cards/witnesses.go", "if d.offered < d.relays-1 {", "if false {"},
	{"a desk refills a cell only if all three answer", "operator/desk/network.go", "read.answered[cell] != allSeats", "read.answered[cell] == 0"},
	{"and has it deliver only on the operator's word", "operator/desk/network.go", "all: c.LastDesk", "all: true"},
	{"a store that was lost does not speak for the past", "relay/cards/witnesses.go", "offered && (offer.Complete || !offer.Lost)", "offered"},
	{"before it delivers", "relay/owner/questions.go", " && o.cards.Complete()", ""},
	{"a new cell copies from outside", "relay/cards/witnesses.go", "return earlierWillDo(", "return true || earlierWillDo("},
	{"senders keep an end when its enroller is dropped", "protocol/holder/memory.go", "remembered = m.Ended", "remembered = nil"},
	{"and forget it when all are disowned", "protocol/holder/memory.go", "e.Number++", "_ = e.Number"},
}

// judges are the tests that may miss a clause, in the order in which they are tried.
var judges = [][]string{
	{".", "-run=^TestOffice$", "-seeds=500"},
	{"../../relay", "../../endpoint", "-run=Revo|Replacement|Disown|Invitation|Enroller|Desk|NewCell|Store"},
	{"../../protocol/holder", "../../operator/signer", "../../operator/desk"},
}

// TestEachClauseIsMissedIfTakenOut builds the tests once for each clause, with that clause gone.
// The seeded sequences must then fail, or else a script for an interleaving that they seldom draw.
func TestEachClauseIsMissedIfTakenOut(t *testing.T) {
	for _, tests := range judges {
		if output, err := exec.CommandContext(t.Context(), "go", append([]string{"test", "-vet=off"}, tests...)...).CombinedOutput(); err != nil {
			t.Fatalf("the tests fail with every clause in, so their failing shows nothing: %v\n%s", err, output)
		}
	}
	failure := regexp.MustCompile(`--- FAIL: (\S+)`)
	for _, clause := range clauses {
		t.Run(clause.name, func(t *testing.T) {
			t.Parallel()
			path, err := filepath.Abs(filepath.Join("..", "..", clause.file))
			source, readErr := os.ReadFile(path)
			if err != nil || readErr != nil || strings.Count(string(source), clause.old) != 1 {
				t.Fatalf("%s does not have %q just once (%v, %v)", clause.file, clause.old, err, readErr)
			}
			edited, overlay := filepath.Join(t.TempDir(), "edited.go"), filepath.Join(t.TempDir(), "overlay.json")
			replacement, _ := json.Marshal(map[string]any{"Replace": map[string]string{path: edited}})
			for file, data := range map[string][]byte{edited: []byte(strings.Replace(string(source), clause.old, clause.new, 1)), overlay: replacement} {
				if err := os.WriteFile(file, data, 0o600); err != nil {
					t.Fatal(err)
				}
			}
			for _, tests := range judges {
				test := exec.CommandContext(t.Context(), "go", append([]string{"test", "-vet=off", "-failfast", "-overlay=" + overlay}, tests...)...)
				test.Env = append(os.Environ(), "GOMAXPROCS=2")
				output, err := test.CombinedOutput()
				if found := failure.FindAllSubmatch(output, 2); found != nil {
					t.Logf("caught by %s", found[len(found)-1][1])
					return
				} else if err != nil {
					t.Fatalf("%v\n%s", err, output)
				}
			}
			t.Error("no test misses it")
		})
	}
}
