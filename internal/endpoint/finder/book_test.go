package finder

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/listing"
	"tideline.example/driftwood/internal/protocol/nameplate"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

var (
	enroller = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	network  = &roster.Roster{Network: "test", Enrollers: []roster.Key{roster.KeyOf(enroller)}}
)

// fileOf lists people who are given as "name|job|station", under their numbers.
func fileOf(people ...string) []byte {
	var l listing.List
	for i, person := range people {
		parts := strings.Split(person, "|")
		l.Entries = append(l.Entries, listing.Entry{Name: fmt.Sprint(i), Plate: nameplate.Plate{Text: parts[0]}, Job: parts[1], Station: parts[2]})
	}
	return l.File(network.Network, enroller)
}

func TestWordsFindPeopleAsTheyAreTyped(t *testing.T) {
	b, err := NewBook(fileOf("Khalil Salim|Driver|Mali", "Alicia Díaz|Nurse|Goma", "Ali Hassan|Driver|Goma", "Zoë O'Neil|Head of Office|N'Djamena", "فَاطِمَة الزهراء|ممرضة|عدن",
		"陈伟|Driver|Aden", "Jean-Pierre Ali|Driver|Goma", "A|Driver|", "B|Driver|"), network)
	if err != nil {
		t.Fatal(err)
	}
	for words, want := range map[string]string{
		"ali": "2610", "HASSAN, Ali": "2", "driver goma": "26", "zoe oneil": "3", "ndjamena": "3", "فاطمه": "4", "伟": "5", "jean pierre": "6", "driver": "02567+", "ali juba": "",
	} {
		best, more := b.find(words, MostEntries)
		got := ""
		for _, e := range best {
			got += e.Name
		}
		if more {
			got += "+"
		}
		if got != want {
			t.Errorf("%q finds %q, want %q", words, got, want)
		}
	}
}

func TestAListThatIsChangedOrCutIsRefused(t *testing.T) {
	file := fileOf("Ali Hassan|Driver|Goma")
	for at := range file {
		changed := slices.Clone(file)
		changed[at] ^= 1
		for _, bad := range [][]byte{changed, file[:at]} {
			if _, err := NewBook(bad, network); !errors.Is(err, listing.ErrUnsigned) && !errors.Is(err, listing.ErrNoList) {
				t.Fatalf("at byte %d: %v", at, err)
			}
		}
	}
}

func TestAnEntrysSignatureCoversEveryField(t *testing.T) {
	signed := listing.Entry{Name: "ali", Plate: nameplate.Plate{Text: "Ali"}, Job: "Driver", Station: "Goma"}
	signed.Sign(network.Network, enroller)
	for i, change := range []func(*listing.Entry){
		func(*listing.Entry) {}, func(e *listing.Entry) { e.Name = "bo" }, func(e *listing.Entry) { e.Job = "Head" }, func(e *listing.Entry) { e.Station = "" },
		func(e *listing.Entry) {
			e.Plate = nameplate.Sign(network.Network, enroller, "ali", "Bo", e.Plate.Signed)
		},
	} {
		e := signed
		if change(&e); e.IsSigned(network) != (i == 0) {
			t.Errorf("change %d is misjudged", i)
		}
	}
}

func TestTheLongestAnswerFitsInALetter(t *testing.T) {
	long := strings.Repeat("x", team.MaxDisplayName)
	e := listing.Entry{Name: long[:roster.MaxName], Plate: nameplate.Plate{Text: long}, Job: long, Station: long}
	answer := note{entries: slices.Repeat([]listing.Entry{e}, MostEntries)}
	if !(label.Fields{{Kind: label.Finder, Value: wire.Marshal(nil, &answer)}}).FitWith(label.MaxFieldBytes) {
		t.Error("it does not")
	}
}
