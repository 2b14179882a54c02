package cards

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
)

var enroller = roster.KeyOf(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))

func unsignedCard(name string, serial uint64) *card.Card {
	c := &card.Card{Name: name, Serial: serial, Enroller: [4]byte(enroller[:])}
	copy(c.Sig[:], fmt.Sprint(name, serial))
	return c
}

func filledTable(count int) *table {
	t := new(newTable())
	r := &roster.Roster{Enrollers: []roster.Key{enroller}}
	t.follow(r, r)
	for i := range count {
		t.put(unsignedCard(fmt.Sprint("d", i), 1))
	}
	return t
}

func TestCardsStayPackedUntilTheyAreUsed(t *testing.T) {
	cards := filledTable(10_000)
	if !cards.has(unsignedCard("d7", 1).Bytes()) || cards.has(unsignedCard("d7", 2).Bytes()) || cards.has(unsignedCard("other", 1).Bytes()) {
		t.Error("a packed card is taken for another")
	}
	if cards.open("other").Holder != nil || cards.opened.Len() > 0 {
		t.Errorf("%d cards were opened", cards.opened.Len())
	}
	if cards.known(unsignedCard("d7", 1).Bytes()) == nil || cards.known(unsignedCard("d7", 2).Bytes()) != nil {
		t.Error("a card is known by other than its bytes")
	}
}

func TestOpenedAndPackedCardsFollowChangesAlike(t *testing.T) {
	retired := &roster.Roster{RetiredEnrollers: []roster.Key{enroller}}
	for _, opened := range []bool{false, true} {
		cards := filledTable(100)
		if opened {
			cards.open("d7")
		}
		cards.put(unsignedCard("d7", 2))
		cards.follow(&roster.Roster{}, retired)
		if opened && cards.open("d7").Holder != nil {
			t.Errorf("opened %v: a void card counts", opened)
		}
		cards.follow(retired, retired)
		if n := cards.open("d7"); n.Holder == nil || n.Holder.Serial != 2 || n.standing != card.Retired || cards.names != 100 {
			t.Errorf("opened %v: the name is %+v, of %d", opened, n, cards.names)
		}
	}
}

func TestAnEnrollerThatFillsItsShareLeavesTheOthersTheirs(t *testing.T) {
	cards := filledTable(0)
	for i := 0; ; i++ {
		c := unsignedCard(fmt.Sprint("d", i), 1)
		c.Extra = make([]byte, 1500)
		if !cards.hasRoom(c) {
			break
		}
		cards.put(c)
	}
	if used := cards.signed[[4]byte(enroller[:])]; used < mostBytesAnEnroller || used > mostBytesAnEnroller+card.MaxSize {
		t.Errorf("it stopped at %d bytes", used)
	}
	others := unsignedCard("d7", 2)
	others.Enroller[0]++
	if !cards.hasRoom(others) {
		t.Error("another enroller has no room")
	}
}

func TestSeveralStolenEnrollersTogetherHaveABound(t *testing.T) {
	cards, next := filledTable(0), unsignedCard("next", 1)
	cards.bytes = mostBytes
	if !cards.hasRoom(next) {
		t.Error("the others' records keep out a new enroller's")
	}
	cards.signed[next.Enroller] = bytesAssured
	if cards.hasRoom(next) {
		t.Error("an enroller keeps its whole share in a full table")
	}
}
