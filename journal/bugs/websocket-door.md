# A stranger took a relay's memory or its core through the WebSocket door

Covers J4: `jam-websocket-links-leak-memory` and `jam-websocket-pings-take-the-relay`.

**Who found it.** An independent review of the code, and an independent stress test.

**How it showed.** Each WebSocket leaked 9 kB for good. 12 Mbit/s of empty pings took a whole core.

**Cause.** Only the connection beneath a WebSocket was closed, and the library frees nothing until it is closed itself. The library also handles
pings and empty frames inside one read, where no link is charged.

**Fix.** A WebSocket is closed when its carrier ends, at either end. A guard follows the frames' lengths, and ends one whose frames bring too little.

**Cost.** One more goroutine for each WebSocket. A caller that sends frames before the answer to its upgrade is refused.

**Dropped.** A budget of bytes: the library reads ahead, so it would have allowed a thousand pings for each connection.

**Tests.** `frameguard_test.go` in `internal/platform/live`.
