package roster

import (
	"bytes"
	"compress/flate"
	"errors"
	"io"
)

// An update's first byte says what follows. No text file starts with one of these.
const compressed = 1

// Update returns, in a compact form that Advance reads, what a peer of the given Rank lacks.
// The update for rank 0 stands alone, so Parse reads it too.
func (b *Bundle) Update(rank uint64) []byte {
	records, note := b.Records, b.note
	if rank > 0 {
		records = records[min(rank/Window+1, uint64(len(records))):]
		if b.Superseded() {
			note = nil
		}
	}
	out := bytes.NewBuffer([]byte{compressed})
	// The level is valid, and a Buffer takes every write.
	w, _ := flate.NewWriter(out, flate.BestCompression)
	w.Write(join(records, note))
	w.Close()
	return out.Bytes()
}

// unpack turns an update into text, and passes text through.
func (b *Bundle) unpack(data []byte) ([]byte, error) {
	if len(data) == 0 || len(data) > MaxSize || data[0] != compressed {
		return data, nil
	}
	text, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(data[1:])), MaxSize+1))
	if err != nil {
		return nil, errors.New("the compressed roster is damaged")
	}
	return text, nil
}
