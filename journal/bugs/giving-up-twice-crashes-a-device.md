# Giving a text up twice crashes the device

**Who found it.** An independent check of the record (`cases/load-and-repeat`, seed 77331), in which a device ended by itself.

**The promise.** A device serves several commands at once (DEV-3), and each error is a line of JSON (API-3).

**How it shows.** Two calls of `give-up` for one long text come within one sync of the disk, as after a double tap. The device panics with a nil pointer in `claimer.unship`. On a phone that ends the app.

**Cause.** `Outbox.end` leaves a message in `waiting` until its end is on disk. `GiveUp` in `endpoint/outbox/cancel.go` takes that for a message that has yet to end, and ends it again. `Cancel` looks at the row first, and is safe.
By reading, the same follows a cancel by a mark, or an abandonment for damage. If the text also goes to other names, the second end changes their shipment instead.

**Script.** `cases/bug-record-giving-up-twice-crashes-a-device`.

**Fix.** `GiveUp` looks at the row too.

**Test.** `TestATextCanBeGivenUpTwiceAtOnce`.
