//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"tideline.example/driftwood/internal/lab/jsonl"
	"tideline.example/driftwood/internal/platform/text"
)

type checkCmd struct {
	Records []string `arg:"" type:"existingfile" help:"Each machine's records.jsonl, which may be gzipped."`
}

func (c *checkCmd) Run() error {
	var all []record
	for _, path := range c.Records {
		file, err := jsonl.Open(path)
		if err != nil {
			return err
		}
		some, err := readRecords(file)
		file.Close()
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		all = append(all, some...)
	}
	v := judge(all)
	v.print(os.Stdout)
	if len(v.breaches) > 0 {
		return errors.New("a promise is broken")
	}
	return nil
}

type promise string

const (
	onlySigned    promise = "P1 only signed rosters"
	onlyUp        promise = "P1 versions only rise"
	savedArrives  promise = "P2 saved mail arrives"
	onceIntact    promise = "P2 once, and unchanged"
	inOrder       promise = "P2 in order, with no gap"
	savedProven   promise = "P2 saved rests on two owners"
	rosterInTime  promise = "P3 the roster within 60 s"
	burnedLeft    promise = "P3 burned relays are left"
	stopsExpired  promise = "P4 no send after expiry"
	refusalClean  promise = "P4 a refusal has cause, and stores nothing"
	allDelivered  promise = "a living sender's mail is delivered"
	trueStates    promise = "delivered is true"
	durable       promise = "inbox and outbox outlast crashes"
	statesStay    promise = "a crash takes no state back"
	repeatable    promise = "a repeated id sends nothing new"
	cancelHolds   promise = "cancelled mail never arrives"
	filesWhole    promise = "attachments arrive whole"
	postsReach    promise = "a post goes to just its team"
	staysErased   promise = "deleted and expired mail is gone"
	staysOut      promise = "a revoked phone neither sends nor receives"
	wipes         promise = "a phone that is told to erases itself"
	positionsRise promise = "positions go on above a lost folder's"
	onceByName    promise = "a name's next folder gets nothing that was delivered"
	gapsTold      promise = "just a restored device reports gaps, and all of them"
	newKeysTold   promise = "a name's new key is marked, and no other"
	noFalseAlarm  promise = "no device raises a false alarm"
	trueVerdicts  promise = "no cell is safe to burn with a relay down"
	lossHoldsUp   promise = "nor with two that lack their volumes"
	diskMerged    promise = "the disk that a relay used meanwhile is merged when its volume returns"
	blunderStops  promise = "a stale roster, signer or desk is refused"
	undamaged     promise = "a crash damages no relay's store"
	secret        promise = "no body is in the clear on any disk"
	wholeRun      promise = "nothing fails by itself, and cells settle"
)

var promises = []promise{onlySigned, onlyUp, savedArrives, onceIntact, inOrder, savedProven, rosterInTime, burnedLeft,
	stopsExpired, refusalClean, allDelivered, trueStates, durable, statesStay, repeatable, cancelHolds, filesWhole, postsReach,
	staysErased, staysOut, wipes, positionsRise, onceByName, gapsTold, newKeysTold, noFalseAlarm, trueVerdicts, lossHoldsUp, diskMerged,
	blunderStops, undamaged, secret, wholeRun}

// A verdict counts the cases that it judged, so that a promise which was never tried doesn't look kept.
type verdict struct {
	cases    map[promise]int
	breaches map[promise][]string
	counts   map[string]int
	longest  map[string]time.Duration
}

func (v *verdict) expect(p promise, kept bool, format string, args ...any) {
	v.cases[p]++
	if !kept {
		v.breaches[p] = append(v.breaches[p], fmt.Sprintf(format, args...))
	}
}

func (v *verdict) print(w io.Writer) {
	for _, p := range promises {
		switch broken := v.breaches[p]; {
		case len(broken) > 0:
			fmt.Fprintf(w, "BROKEN     %s: %d of %d cases\n", p, len(broken), v.cases[p])
			for _, evidence := range broken[:min(8, len(broken))] {
				fmt.Fprintf(w, "           %s\n", text.Safe(evidence))
			}
		case v.cases[p] == 0:
			fmt.Fprintf(w, "not tried  %s\n", p)
		default:
			fmt.Fprintf(w, "kept       %s: %d cases\n", p, v.cases[p])
		}
	}
	fmt.Fprintln(w)
	for _, what := range slices.Sorted(maps.Keys(v.counts)) {
		fmt.Fprintf(w, "%9d  %s\n", v.counts[what], text.Safe(what))
	}
	for _, what := range slices.Sorted(maps.Keys(v.longest)) {
		fmt.Fprintf(w, "%7.1f s  longest %s\n", v.longest[what].Seconds(), what)
	}
}

// A story is all that was written down about one device or relay, by kind and in order.
type story map[string][]record

type judgement struct {
	verdict
	stories   map[string]story
	rosters   []record          // by version
	homes     map[string]string // each device's first cell
	mails     map[address]*mail // by the sum of the body
	unfetched []unfetched
}

func judge(all []record) *verdict {
	j := &judgement{stories: map[string]story{},
		verdict: verdict{map[promise]int{}, map[promise][]string{}, map[string]int{}, map[string]time.Duration{}}}
	var devices []string
	for _, r := range all {
		if j.stories[r.Who] == nil {
			j.stories[r.Who] = story{}
		}
		j.stories[r.Who][r.Kind] = append(j.stories[r.Who][r.Kind], r)
		switch r.Kind {
		case begun:
			devices, j.homes = r.Devices, r.Seats
			j.counts["starts of a machine"]++
		case down:
			j.counts["processes stopped for: "+r.Text]++
		case noRoom:
			j.counts["sends repeated because the disk was full"]++
		case trouble:
			j.expect(wholeRun, false, "%s: %s", r.Who, r.Text)
		case blundered:
			j.expect(blunderStops, r.Code == "1", "%s ended with exit status %s: %s", r.State, r.Code, r.Text)
		case reread:
			j.expect(staysErased, r.Text == "", "%s still serves %s", r.Who, r.Text)
		case searched:
			j.expect(secret, r.Text == "", "%s has a body in %s", r.Who, r.Text)
			j.expect(undamaged, r.Code == "", "%s set %s aside", r.Who, r.Code)
		}
	}
	j.rosters = slices.SortedFunc(slices.Values(j.stories[""][published]), func(a, b record) int { return cmp.Compare(a.Version, b.Version) })
	j.counts["folders of devices"], j.counts["rosters"] = len(devices), len(j.rosters)
	j.expect(wholeRun, len(j.stories[""][healthy]) > 0, "the operator did not find every cell safe to burn at the end")
	if len(devices) == 0 || len(j.rosters) == 0 {
		j.expect(wholeRun, false, "the records have no devices or no roster")
		return &j.verdict
	}
	for _, name := range devices {
		s := j.stories[name]
		j.expect(wholeRun, len(s[up]) > 0 && len(s[finished])+len(s[destroyed]) > 0, "%s's record is incomplete", name)
		j.judgeRosters(name, s)
	}
	j.judgeMail(devices)
	j.judgeUnfetched()
	j.judgeVerdicts()
	j.judgeVolumes()
	return &j.verdict
}
