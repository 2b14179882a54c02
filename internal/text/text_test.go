package text

import "testing"

func TestDecode(t *testing.T) {
	for _, saved := range []string{"aé", "\ufeffaé", "\xff\xfea\x00\xe9\x00", "\xfe\xff\x00a\x00\xe9"} {
		if got := string(Decode([]byte(saved))); got != "aé" {
			t.Errorf("%q gave %q", saved, got)
		}
	}
}

func TestSafe(t *testing.T) {
	for in, want := range map[string]string{
		"مرحبا\u200f é":    "مرحبا\u200f é",
		"a\x1b[2J\r\nb":    `a\x1b[2J\r\nb`,
		"\u202e\u009b\xff": `\u202e\u009b\xff`,
	} {
		if got := Safe(in); got != want {
			t.Errorf("%q gave %q, want %q", in, got, want)
		}
	}
}
