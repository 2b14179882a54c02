package camp

import (
	"strings"
	"testing"
)

var ours, theirs = Code{0, 1, 8, 33, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}, Code{2}

func TestACodeIsReadAsPeoplePasteAndTypeIt(t *testing.T) {
	line := ours.Line()
	for _, pasted := range []string{
		line,
		strings.ToLower(line),
		strings.TrimPrefix(line, "CAMP-"),
		strings.ReplaceAll(line, "-", ""),
		strings.ReplaceAll(line, "-", " – "),
		strings.NewReplacer("O", "0", "I", "1", "B", "8").Replace(line),
		strings.NewReplacer("O", "٠", "I", "۱", "A", "Ａ").Replace(line),
		"\ufeff\u200f“" + line + "”\r\n",
		"[09:10] Amina: the code is\n> " + line[:20] + "\n> " + line[20:] + ". Again: " + line,
		"\xff\xfe" + strings.Join(strings.Split(line, ""), "\x00") + "\x00",
	} {
		if got, err := Parse(pasted); got != ours {
			t.Errorf("%q gave %v, %v", pasted, got, err)
		}
	}
}

func TestAWrongLineIsRefused(t *testing.T) {
	line := ours.Line()
	wrong := map[string]string{"": "not a camp code", line[:len(line)-1]: "missing", Code{}.Line(): "not a camp code",
		line + "\n" + theirs.Line(): "two camps", line + strings.Repeat(" ", longestPaste): "too long"}
	for at := len("CAMP-"); at < len(line); at++ {
		for _, typo := range "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567" {
			if byte(typo) != line[at] {
				wrong[line[:at]+string(typo)+line[at+1:]] = "mistyped"
			}
		}
	}
	for pasted, want := range wrong {
		if _, err := Parse(pasted); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", pasted, err, want)
		}
	}
}

func TestOnlyMembersReadAnAdvert(t *testing.T) {
	const here = "10.0.0.7:7444"
	for roles := range allRoles + 1 {
		a := ours.Advertise(Nonce{1}, "amina", roles, here)
		if got, ok := ours.RolesOf(a, here); !ok || got != roles || !ours.Names(a, "amina") || ours.Names(a, "bilal") {
			t.Errorf("a member misreads the advert with roles %d", roles)
		}
		if _, ok := theirs.RolesOf(a, here); ok || theirs.Names(a, "amina") {
			t.Error("another camp reads the advert")
		}
		if _, ok := ours.RolesOf(a, "10.0.0.8:7444"); ok {
			t.Error("the advert is good from another address")
		}
		for at := range a {
			altered := a
			altered[at] ^= 1
			if _, ok := ours.RolesOf(altered, here); ok {
				t.Errorf("byte %d can be altered", at)
			}
		}
		next := ours.Advertise(Nonce{2}, "amina", roles, here)
		for at := len(Nonce{}); at < len(a); at += tagSize {
			if [tagSize]byte(a[at:]) == [tagSize]byte(next[at:]) {
				t.Error("a tag outlives its nonce")
			}
		}
	}
}

func TestAProofHoldsForOneSideOfOneLink(t *testing.T) {
	link := [32]byte{1}
	p := ours.Prove(Dialler, link)
	if !ours.Proves(p, Dialler, link) {
		t.Error("the proof is refused")
	}
	if ours.Proves(p, Listener, link) || ours.Proves(p, Dialler, [32]byte{2}) || theirs.Proves(p, Dialler, link) {
		t.Error("the proof holds elsewhere")
	}
	var none Code
	if none.Proves(none.Prove(Dialler, link), Dialler, link) {
		t.Error("a device in no camp takes a proof")
	}
}
