package text_test

import (
	"strings"
	"testing"

	"tideline.example/driftwood/internal/platform/text"
)

func TestAQueryIgnoresCaseAndOptionalMarks(t *testing.T) {
	for _, c := range []struct {
		typed, text string
		matches     bool
	}{
		{"road CAFE", "The café by the Road", true},
		{"road bridge", "The road", false},
		{"محمد", "مُحَمَّد", true},
		{"احمد", "أحمد", true},
		{"4471", "٤٤٧١", true},
		{"۴۴۷۱", "4471", true},
		{"المدرسه مستشفي", "المدرسة مستشفى", true},
		{"οδος", "ΟΔΌΣ", true},
		{"istanbul", "İstanbul", true},
		{"da nang lodz tromso", "Đà Nẵng, ŁÓDŹ, Tromsø", true},
		{"Łódź straße", "Lodz STRASSE", true},
		{"danbatta hamrun", "Ɗanbatta, Ħamrun", true},
		{"伟", "陈伟", true},
		{"कुल", "कल", false},
	} {
		if text.NewQuery(c.typed).Matches(c.text) != c.matches {
			t.Errorf("%q in %q should be %v", c.typed, c.text, c.matches)
		}
	}
}

func TestAnExcerptBeginsNearTheFirstWordFound(t *testing.T) {
	for _, filler := range []int{0, 1, 511, 512, 1023, 5000} {
		report := strings.Repeat("é more ", filler) + "the Café is shut" + strings.Repeat(" and so on", 900)
		got := text.NewQuery("bridge cafe").Excerpt(report)
		if at := strings.Index(got, "Café is shut"); at < 0 || at > 30 || len(got) > 500 {
			t.Errorf("after %d words the excerpt is %q", 2*filler, got)
		}
		if got := text.NewQuery("bridge").Excerpt(report); got == "" || !strings.HasPrefix(report, got) {
			t.Errorf("with no word found it is %q", got)
		}
	}
}
