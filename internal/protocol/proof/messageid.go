package proof

// A MessageID is the start of a message's id, by which a device's store finds the message.
type MessageID [8]byte
