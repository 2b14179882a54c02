package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// A Breach is one way to break a promise. Its text starts with the promise or rule.
type Breach string

// The breaches.
const (
	Rollback    Breach = "P1: a device went back to an older roster"
	Unpublished Breach = "P1: a device took a roster that was not published"
	Forked      Breach = "P1: two rosters were published under one version"

	Lost           Breach = "P2: a saved message never arrived"
	Stranded       Breach = "P2: a living sender's accepted message never arrived"
	Duplicate      Breach = "P2: a message arrived twice"
	Reordered      Breach = "P2: a message overtook an earlier one"
	Skipped        Breach = "P2: a message arrived without an earlier one"
	Altered        Breach = "P2: a message arrived that nobody sent in that form"
	InboxChanged   Breach = "P2: a place in an inbox changed its message"
	FalseDelivered Breach = "P2: a message that never arrived was shown as delivered"
	FalseSaved     Breach = "P2: a message was shown as saved without two of its relays"
	Unanswered     Breach = "P2: a running device never answered a send"

	LateRoster Breach = "P3: a device with an honest path lacked the roster after 60 s"
	LateWrite  Breach = "P3: a device still wrote to a removed relay after 60 s"

	SentExpired    Breach = "P4: a device accepted a send after its roster expired"
	RefusedArrived Breach = "P4: a refused message arrived"
	RefusedWrongly Breach = "P4: a device refused a send without cause"

	SilentFreeze Breach = "rule 6: a frozen device did not say within 60 s that it may be cut off"
	FrozenSaved  Breach = "rule 7: a frozen device showed saved on a removed relay's word"
	SilentGap    Breach = "rule 13: a restored device passed over mail without reporting the gap"

	NotCarried Breach = "camp: a neighbour or a courier had time to carry a message, and it did not arrive"

	BadRecord Breach = "record: the history is incomplete or contradicts itself"
)

// An Excuse is a reason why something that looks like a breach is none.
type Excuse string

// The excuses.
const (
	RecipientDestroyed Excuse = "not received: the recipient was destroyed"
	SenderDestroyed    Excuse = "not received: the sender was destroyed before it was saved"
	SenderRestored     Excuse = "not received: the sender was restored to an earlier disk before it was saved"
	NeverAccepted      Excuse = "not received: the sender was killed before it accepted it"
	CellSeized         Excuse = "not received: two relays of the recipient's cell were hostile to the end"
	ReadAgain          Excuse = "received again: a restore had taken it out of the inbox"
	LostToRestore      Excuse = "received, then taken out of the inbox by a restore"
	AcrossRestore      Excuse = "overtaken by a message that its sender sent after forgetting it in a restore"
	SlowClock          Excuse = "accepted after expiry: the clock was slow, and the device had not run long enough to know"
	EndedEarly         Excuse = "a roster was still on its way to a device when the run ended, within its 60 s"
)

// maxExamples is how many cases of one breach a verdict describes.
const maxExamples = 5

// A Violation is all the cases of one breach.
type Violation struct {
	Breach   Breach   `json:"breach"`
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// A Verdict is the checker's whole answer.
type Verdict struct {
	Violations []Violation    `json:"violations"`
	Excused    map[Excuse]int `json:"excused,omitempty"`
	Figures    Figures        `json:"figures"`
}

// OK reports whether no promise was broken.
func (v *Verdict) OK() bool { return len(v.Violations) == 0 }

// Count returns the number of cases of a breach.
func (v *Verdict) Count(b Breach) int {
	for _, found := range v.Violations {
		if found.Breach == b {
			return found.Count
		}
	}
	return 0
}

// Broken reports whether a promise, such as "P2", was broken.
func (v *Verdict) Broken(promise string) bool {
	return slices.ContainsFunc(v.Violations, func(found Violation) bool { return strings.HasPrefix(string(found.Breach), promise+":") })
}

func (v *Verdict) violate(b Breach, format string, args ...any) {
	i := slices.IndexFunc(v.Violations, func(found Violation) bool { return found.Breach == b })
	if i < 0 {
		i, v.Violations = len(v.Violations), append(v.Violations, Violation{Breach: b})
	}
	found := &v.Violations[i]
	found.Count++
	if found.Count <= maxExamples {
		found.Examples = append(found.Examples, fmt.Sprintf(format, args...))
	}
}

// A judge is a run while its verdict is being reached.
type judge struct {
	*Run
	*Verdict
	removedBy map[string]*published
	liars     map[string]bool
}

// Verdict judges the run. No event can be added afterwards.
func (r *Run) Verdict() *Verdict {
	if r.verdict != nil {
		return r.verdict
	}
	r.prepare()
	r.verdict = &Verdict{Violations: []Violation{}, Excused: map[Excuse]int{}}
	j := &judge{r, r.verdict, r.removals(), r.hostile()}
	j.record()
	if r.start == never {
		return r.verdict
	}
	for _, d := range r.devices {
		j.rostersOf(d)
		j.inboxOf(d)
		j.attachmentsOf(d)
		j.answersOf(d)
		j.savesOf(d)
	}
	j.campMail()
	j.measure(j.spreads())
	slices.SortFunc(j.Violations, func(a, b Violation) int { return cmp.Compare(a.Breach, b.Breach) })
	return r.verdict
}

// record checks that the history is whole enough to judge.
func (j *judge) record() {
	if j.start == never {
		j.violate(BadRecord, "there is no start event")
	}
	if j.end == never {
		j.violate(BadRecord, "there is no end event: the run was cut short, so mail on its way counts as lost")
	}
	var orphans []int
	for id, m := range j.messages {
		if m.handed == never {
			orphans = append(orphans, id)
		}
	}
	slices.Sort(orphans)
	for _, id := range orphans {
		j.violate(BadRecord, "message %d has events but no send", id)
	}
	for i, p := range j.rosters {
		if i > 0 && j.rosters[i-1].version == p.version && j.rosters[i-1].sum != p.sum {
			j.violate(Forked, "version %d is both %q and %q", p.version, j.rosters[i-1].sum, p.sum)
		}
	}
}

// when writes a time as the workload counts it.
func (r *Run) when(t int64) string { return fmt.Sprintf("%.3f s", float64(t-r.start)/float64(second)) }

func (r *Run) describe(m *message) string {
	return fmt.Sprintf("message %d (device %d to %d, sent at %s)", m.id, m.from, m.to, r.when(m.handed))
}
