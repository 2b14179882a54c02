package label

import (
	"encoding/binary"
	"math"
	"time"
)

// WrittenAfter is the field for a time that had surely passed when a message was written.
func WrittenAfter(t time.Time) Field {
	return Field{Kind: NotBefore, Value: binary.AppendUvarint(nil, uint64(max(t.UnixMilli(), 0)))}
}

// NotBeforeMs is that time, or zero.
func (f Fields) NotBeforeMs() int64 {
	value, _ := f.Get(NotBefore)
	ms, _ := binary.Uvarint(value)
	return int64(min(ms, math.MaxInt64))
}
