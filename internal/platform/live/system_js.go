package live

import (
	"context"
	"errors"
	"time"
)

const directIO = false

var thisBoot guessedBoot

func uptime() time.Duration {
	uptime, _ := thisBoot.read(time.Now(), elapsed())
	return uptime
}

func bootID() string {
	_, id := thisBoot.read(time.Now(), elapsed())
	return id
}

// dialWebSocket has nothing more to try, since a browser's connection is a WebSocket already.
func dialWebSocket(context.Context, session, string) (*socket, error) {
	return nil, errors.ErrUnsupported
}

func limitSilence(uintptr, time.Duration)  {}
func resetIfUnsent(uintptr)                {}
func openFileLimit() int64                 { return 1 << 10 }
func readNow(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }
func atEnd(uintptr) bool                   { return false }
func writeNow(uintptr, []byte) int         { return 0 }
