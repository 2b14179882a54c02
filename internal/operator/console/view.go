package console

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/operator/bridges"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/staff"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

const (
	listedBehind = 100 // as many names as anyone will read on a page
	listedFound  = 8
	// A survey is made several times a second, so one that is older shows a console that was stopped.
	staleAfter = 5 * time.Second
	// returnTime is how long a device that is online may take to find that its relays are back.
	returnTime = time.Minute
)

// A view is what the page shows.
type view struct {
	SeesDevices bool
	Retired     bool // its enroller is, or is disowned
	Flags       string
	Now         time.Time
	Stale       bool
	Unchecked   bool // the checks that dial afresh have not been made for this reader

	Survey   *ops.Survey // nil at the very start
	Roster   *roster.Roster
	Left     time.Duration
	Expiring bool
	Expiry   string           // the one of the alarms that is about that
	Alarms   []string         // mail has stopped, or may be lost or read
	Warnings []string         // the rest
	Cells    []cellView       // the worst first
	Bridges  []bridges.Health // likewise

	GatesAsked time.Time

	Seats, Up, Unreached, Current, SafeCells int

	Census   *ops.Census
	Counted  uint64 // the roster under which the census was taken
	Adoption []ops.Share
	Adopted  int
	Groups   []group // of the others

	Query      string
	Searched   *ops.Census
	Found      []person // the first few
	FoundCount int
	Invited    []invitation // the first few who match, and have not joined

	downAt map[string]time.Time
}

// A group is devices that are not known to hold the roster, for one reason.
type group struct {
	ID, Title string
	Devices   []ops.Device // the first few
	Count     int
}

type cellView struct {
	ops.CellState
	Relays []ops.RelayState
	down   int
}

type invitation struct {
	Name, State string
	NeverJoined bool // her relays say that the name has had no device
}

type person struct {
	ops.Device
	Mail ops.Mailbox
}

func newView(known findings, now time.Time) *view {
	s := known.survey
	if s == nil {
		return new(view)
	}
	// The wall clock runs on while a laptop sleeps.
	v := &view{Survey: s, Roster: s.Bundle.Roster, Now: now.Round(0), Unchecked: known.unchecked, downAt: known.downAt}
	v.Stale, v.Left = v.Ago(s.Taken) > staleAfter, v.Roster.Expires.Sub(now)
	v.Expiring, v.Expiry = v.Left < ops.ExpiryMargin, ops.ExpiryWarning(v.Roster.Version, v.Roster.Expires, s.Taken)
	v.addCells()
	v.Alarms = slices.Concat(v.Alarms, s.Alarms(), s.Losses())
	for _, warning := range known.warnings {
		if strings.HasPrefix(warning, ops.AlarmPrefix) {
			v.Alarms = append(v.Alarms, warning)
		} else {
			v.Warnings = append(v.Warnings, warning)
		}
	}
	v.Warnings = append(v.Warnings, s.Cautions()...)
	if s.SparesInWords() == "0" {
		v.Warnings = append(v.Warnings, "No spare is running, so the next burn must wait for a new server.")
	}
	v.addBridges(known)
	if known.census != nil {
		v.addCensus(known.census)
	}
	return v
}

func isDown(relay ops.RelayState) bool { return relay.Err != nil }

// Gone names the removed relays that are waited for and do not answer, as --write-off takes them.
func (v *view) Gone() string {
	var names []string
	for _, relay := range v.Survey.RemovedRelays() {
		if relay.Gone() {
			names = append(names, relay.Name)
		}
	}
	return strings.Join(names, ",")
}

func (v *view) addCells() {
	for i, state := range v.Survey.Cells {
		cell := cellView{CellState: state, Relays: v.Survey.Seats(i)}
		for _, relay := range cell.Relays {
			v.Seats++
			if relay.Up {
				v.Up++
			} else if isDown(relay) {
				cell.down++
			} else {
				v.Unreached++
			}
			if relay.Current {
				v.Current++
			}
		}
		if cell.Safe {
			v.SafeCells++
		}
		v.Cells = append(v.Cells, cell)
	}
	slices.SortStableFunc(v.Cells, func(a, b cellView) int {
		return cmp.Or(cmp.Compare(b.down, a.down), cmp.Compare(len(b.HeldUpBy), len(a.HeldUpBy)))
	})
	var dead []string
	for _, cell := range v.Cells {
		if cell.down > 1 {
			dead = append(dead, cell.Name)
		} else if at := slices.IndexFunc(cell.Relays, isDown); at >= 0 {
			v.Warnings = append(v.Warnings, fmt.Sprintf("%s %s, so cell %s can afford no other fault: bring it back, or burn it.", cell.Relays[at].Name, cell.Relays[at].Silence(), cell.Name))
		}
	}
	switch {
	case dead == nil:
	case v.Up == 0:
		v.Alarms = []string{"No relay answers. Either the whole network is down, or this machine is cut off from it."}
	default:
		v.Alarms = []string{v.Survey.Outage(dead)}
	}
}

func (v *view) addCensus(census *ops.Census) {
	v.Census, v.Counted = census, census.Bundle.Roster.Version
	behind := census.Behind(v.Counted)
	// A device that is heard from and still behind may be frozen, so those come first.
	slices.SortStableFunc(behind, func(a, b ops.Device) int { return b.Seen.Compare(a.Seen) })
	v.Groups = []group{{ID: "behind", Title: "behind"}, {ID: "unconfirmed", Title: "unheard from, or seen with it by one relay"}, {ID: "unknown", Title: "unknown"}}
	for _, d := range behind {
		g := &v.Groups[0]
		if !census.Knows(d.Cell) {
			g = &v.Groups[2]
		} else if d.Version == 0 || d.Earlier || d.Version >= v.Counted {
			g = &v.Groups[1]
		}
		if g.Count++; g.Count <= listedBehind {
			g.Devices = append(g.Devices, d)
		}
	}
	v.Adoption, v.Adopted = census.Adoption(), len(census.Devices)-len(behind)
	if census.Counts != nil {
		heard := ops.Reached(v.Adoption, 1).Devices
		v.Adopted = ops.Reached(v.Adoption, v.Counted).Devices
		v.Groups[0].Count, v.Groups[1].Count = heard-v.Adopted, census.Total()-heard
	}
}

// find looks for a device's name, or for a person's as a staff list would spell it, with its words in any order.
func (v *view) find(in *ops.Census, invited map[string]string) {
	v.Searched = in
	if in == nil {
		return
	}
	wanted := staff.DeviceName(v.Query)
	words := strings.Split(wanted, "-")
	matches := func(name string) bool {
		return wanted != "" && !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(name, word) })
	}
	var found []person
	for _, d := range in.Everyone() {
		switch {
		case d.Name == wanted:
			found = slices.Insert(found, 0, person{Device: d})
		case matches(d.Name):
			found = append(found, person{Device: d})
		}
	}
	v.Found, v.FoundCount = found[:min(len(found), listedFound)], len(found)
	if in.Counts != nil {
		v.FoundCount = max(v.FoundCount, in.Counts.Chosen)
	}
	for _, name := range slices.Sorted(maps.Keys(invited)) {
		if len(v.Invited) == listedFound || !matches(name) {
			continue
		}
		at := slices.IndexFunc(found, func(p person) bool { return p.Name == name })
		if at < 0 || found[at].Standing != wire.Enrolled || invited[name] == "unfinished" {
			isWhole := in.Knows(v.Roster.Cells[v.Roster.Home(name)].Name) && v.FoundCount == len(found)
			v.Invited = append(v.Invited, invitation{name, invited[name], at < 0 && isWhole})
		}
	}
}

// SearchIsOld reports whether what was found is too old to pass under the time at the top of the page.
func (v *view) SearchIsOld() bool { return v.Ago(v.Searched.Taken) > staleAfter }

// Waiting says how much mail waits for someone.
func (v *view) Waiting(p person) string {
	isExact := p.Mail.Answers >= 2 && v.Survey.HoldsAllMailOf(p.Cell)
	amount := fmt.Sprintf("%d (%s)", p.Mail.Letters, ops.Size(p.Mail.Bytes))
	switch {
	case isExact && p.Mail.Letters == 0:
		return "none"
	case isExact:
		return amount
	case p.Mail.Answers >= 2 && p.Mail.Letters > 0:
		return "at least " + amount
	}
	return "unknown"
}

// Count writes a number of devices, which lacks those of any cell that cannot say.
func (v *view) Count(n int) string {
	switch {
	case v.Census.Unknown == nil:
		return fmt.Sprint(n)
	case n == 0:
		return "unknown"
	}
	return fmt.Sprint("at least ", n)
}

// Heading counts a group. In a large network only a few names are fetched, so the unknown ones have no number.
func (v *view) Heading(g group) string {
	if g.ID == "unknown" && v.Census.Counts != nil {
		return "Some of the unknown"
	}
	return v.Count(g.Count) + " " + g.Title
}

// Ago is the time since t.
func (v *view) Ago(t time.Time) time.Duration { return max(v.Now.Sub(t), 0) }

// Presence says whether a device is online, or when it last was.
func (v *view) Presence(d ops.Device) string {
	seen := ops.Span(v.Ago(d.Seen)) + " ago"
	switch {
	case d.Standing != wire.Enrolled && v.Census.Knows(d.Cell):
		return d.StandingInWords()
	case d.Standing != wire.Enrolled:
		return "unknown; was " + d.StandingInWords()
	case slices.Contains(v.Census.Copied, d.Name):
		return "on two machines"
	case d.Earlier:
		return "unknown; its former relays last saw it " + seen
	case !v.Census.Knows(d.Cell) && d.Seen.IsZero():
		return "unknown"
	case !v.Census.Knows(d.Cell):
		return "unknown; last seen " + seen
	case d.Connected:
		return "connected; last heard " + seen
	case d.Seen.IsZero():
		return "unknown; its present relays have not heard from it" // it may be online with those that they replaced
	case v.Census.Taken.Sub(v.downAt[d.Cell]) < returnTime:
		return "unknown, since its relays have just returned; last seen " + seen
	}
	return "offline; last seen " + seen
}
