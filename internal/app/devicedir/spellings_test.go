package devicedir

import (
	"testing"

	"golang.org/x/text/unicode/norm"

	"tideline.example/driftwood/internal/platform/box"
)

func TestAPassphraseOpensHoweverItIsGiven(t *testing.T) {
	t.Parallel()
	key := box.NewKey()
	record, err := newKeyRecord(&keyring{present: key}, Secret{Passphrase: "l’e\u0301te\u0301 – calme \n"})
	if err != nil {
		t.Fatal(err)
	}
	if got, err := record.open(Secret{Passphrase: "l'été - calme"}); got == nil || got.present != key {
		t.Error(err)
	}
	for _, untypable := range []string{"h\xe9rons", "h\ufffdrons", " \n", "two\nlines"} {
		if (Secret{Passphrase: untypable}).Check() == nil {
			t.Errorf("%q is accepted", untypable)
		}
	}
}

func TestTheLastReleasesPassphrasesStillOpen(t *testing.T) {
	t.Parallel()
	for sealedUnder, given := range map[string]string{
		"l’été – calme ": "l’été – calme ", "h\xe9rons": "h\xe9rons", "h\ufffdrons": "h\xe9rons",
	} {
		key, record := box.NewKey(), &keyRecord{keyHead: keyHead{Protection: ByPassphrase, KiB: 8, Passes: 1}}
		outer := record.outerKey(norm.NFKC.String(sealedUnder), nil)
		outer.Seal(record.Sealed[:0], key[:], nil)
		if got, err := record.open(Secret{Passphrase: given}); got == nil || got.present != key {
			t.Errorf("%q: %v", given, err)
		}
	}
}
