package report

// What a device says while a cell is down.
const (
	CellDownReason = "the recipient's relays are down, so it can arrive only while both devices are connected"
	HomeDownCause  = "this device's relays are down: it can send, but mail reaches it only while its sender is connected too, so keep it connected"
	// HomeDownWaitCause is for a device that holds such mail, and cannot tell it from a repeat.
	HomeDownWaitCause = "this device's relays are down, and mail for it waits until they are back or replaced, because it is new or was restored"
	// HomeDownAloneCause is for a device that has no other cell's relay to pass its mail on.
	HomeDownAloneCause = "this device's relays are down, and no others pass its mail on yet, so it receives nothing"
)
