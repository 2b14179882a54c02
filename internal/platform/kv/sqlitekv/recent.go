package sqlitekv

import "bytes"

// A page that shows a conversation reads the same hundred rows again at each change, and SQLite takes many times as long
// over each as a map does. So short rows that were read lately are kept, as are the keys that had none.
const mostRecent, longestRecent = 1024, 512

// recent belongs to a connection, and so ends with every rollback and salvage.
type recent map[string][]byte

func (r recent) get(key []byte) (value []byte, known bool) {
	value, known = r[string(key)]
	return bytes.Clone(value), known
}

func (r recent) keep(key, value []byte) {
	if len(key)+len(value) > longestRecent {
		return
	}
	if len(r) == mostRecent {
		clear(r)
	}
	r[string(key)] = bytes.Clone(value)
}

func (r recent) forget(key []byte) { delete(r, string(key)) }
