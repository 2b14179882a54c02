package claims

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/testkit/model/search"
)

func anyFault(search.Fault) bool { return true }

// holdsForBothKinds searches a world with an attachment, and then with a large body.
func holdsForBothKinds(t *testing.T, w world) {
	for _, w.body = range []bool{false, true} {
		m := &model{world: w, mirrored: true}
		t.Run(fmt.Sprintf("%+v", w), func(t *testing.T) {
			t.Parallel()
			r := m.system().Search(anyFault)
			if r.Fault != "" {
				t.Fatal((&model{world: m.world}).system().Search(anyFault))
			}
			t.Logf("%d states", r.States)
		})
	}
}

func TestThePromisesHold(t *testing.T) {
	for _, w := range []world{{}, {burn: true}, {expiry: true}} {
		holdsForBothKinds(t, w)
	}
}

func TestEachClauseIsNeeded(t *testing.T) {
	for clause, w := range map[rule]world{
		bodyFirst:        {body: true},
		doubtsBody:       {body: true, burn: true},
		savedNeedsClaim:  {},
		deliveredIsWhole: {},
		senderNeedsBoth:  {body: true, replacement: true},
		sentWholeAgain:   {replacement: true},
		askedBeforeSeal:  {replacement: true},
		offeredWithAck:   {},
		heldWithLetter:   {},
		ownerNeedsBoth:   {body: true, restore: true},
		ownKeyOnly:       {body: true, replacement: true},
		claimPinsAck:     {expiry: true},
		handedWithAck:    {},
		settledOnFiles:   {burn: true},
		noticeShowsAck:   {restore: true},
		waitsForBody:     {body: true},
		passesBodiless:   {body: true, restore: true, expiry: true},
		acksStrays:       {restore: true},
		remembersAnswer:  {},
		asksAboutFiles:   {restore: true},
		repeatIsWhole:    {replacement: true},
		repeatInHand:     {replacement: true},
		copiesAnswer:     {replacement: true},
	} {
		t.Run(string(clause), func(t *testing.T) {
			t.Parallel()
			r := (&model{world: w, without: clause}).system().Search(anyFault)
			if r.Fault == "" {
				t.Fatalf("all %d states keep the promises without it", r.States)
			}
			t.Log(r)
		})
	}
}
