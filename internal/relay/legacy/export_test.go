package legacy

import (
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

var KeepAck = keepAck

// Counted is as much of an ack as a relay's rows count.
func Counted(rows map[string][]byte, ack wire.LegacyAck) uint64 {
	var row ackRow
	if value := rows[string(ackKey(ack))]; value != nil {
		record.Read(value, &row)
	}
	return row.count
}
