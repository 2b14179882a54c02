package cards

import (
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
)

func TestAJobVerifiesATrueRecordOnceAndAForgerySpoilsOnlyItsFrame(t *testing.T) {
	var joined []*check
	for _, names := range [][]string{{"a", "forged", "b"}, {"a", "b"}, {"b", "a"}} {
		c := new(check)
		for _, name := range names {
			c.news = append(c.news, unsignedCard(name, 1))
		}
		joined = append(joined, c)
	}
	var verified []string
	keepGood(joined, func(records []*card.Card, _ *roster.Roster) []*card.Card {
		for i, c := range records {
			if verified = append(verified, c.Name); c.Name == "forged" {
				return records[:i]
			}
		}
		return records
	}, nil)
	kept := make([]string, len(joined))
	for i, c := range joined {
		for _, news := range c.news {
			kept[i] += news.Name
		}
	}
	if !slices.Equal(verified, []string{"a", "forged", "b"}) || fmt.Sprint(kept) != "[a ab ba]" {
		t.Errorf("%v were verified, and the frames kept %v", verified, kept)
	}
}
