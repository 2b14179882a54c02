package devicedir

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func FuzzKeyRecord(f *testing.F) {
	seed, _ := binary.Append(nil, binary.BigEndian, keyRecord{keyHead: keyHead{Format: keyFormat, Protection: ByPassphrase, KiB: 8, Passes: 1}})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := parseKeyRecord(data)
		if err != nil {
			return
		}
		if r.KiB <= 64 { // more would only be slow
			key := r.outerKey("a guess", nil)
			if _, _, err := key.Open(nil, bytes.Clone(r.Sealed[:]), nil); err == nil {
				t.Fatal("a made-up record opens")
			}
		}
	})
}
