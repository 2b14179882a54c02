package nearby

import (
	"encoding/binary"

	"golang.org/x/net/dns/dnsmessage"
)

// An instance may be called "Dr. Ali" (RFC 6763, section 4.3), but package dnsmessage refuses a whole packet in which any
// label has a dot. So between the socket and that package, such a dot is replaced by a byte that UTF-8 never uses.
const hiddenDot = 0xff

func unpack(packet []byte) (message dnsmessage.Message, err error) {
	replaceInLabels(packet, '.', hiddenDot)
	err = message.Unpack(packet)
	return message, err
}

// pack is for messages whose names were made here or came from unpack, and so always fit.
func pack(message dnsmessage.Message) []byte {
	packet, _ := message.Pack()
	replaceInLabels(packet, hiddenDot, '.')
	return packet
}

// replaceInLabels changes one byte for another in the names of a packet. It stops where the packet is malformed.
func replaceInLabels(packet []byte, from, to byte) {
	const headerSize, questionTail, recordTail = 12, 4, 10
	if len(packet) < headerSize {
		return
	}
	number := func(at int) int { return int(binary.BigEndian.Uint16(packet[at:])) }
	at, questions, records := headerSize, number(4), number(6)+number(8)+number(10)
	for ; questions > 0 && at < len(packet); questions-- {
		at = replaceInName(packet, at, from, to) + questionTail
	}
	for ; records > 0 && at < len(packet); records-- {
		tail := replaceInName(packet, at, from, to)
		data := tail + recordTail
		if data > len(packet) {
			return
		}
		switch dnsmessage.Type(number(tail)) {
		case dnsmessage.TypePTR, dnsmessage.TypeCNAME:
			replaceInName(packet, data, from, to)
		case dnsmessage.TypeSRV:
			replaceInName(packet, data+6, from, to) // after the priority, the weight and the port
		}
		at = data + number(data-2)
	}
}

// replaceInName returns where the name ends. It does not follow a pointer, whose labels belong to an earlier name.
func replaceInName(packet []byte, at int, from, to byte) int {
	const longestLabel = 63
	for at < len(packet) {
		length := int(packet[at])
		if length == 0 {
			return at + 1
		}
		if length > longestLabel {
			return at + 2
		}
		label := packet[at+1 : min(at+1+length, len(packet))]
		for i := range label {
			if label[i] == from {
				label[i] = to
			}
		}
		at += 1 + length
	}
	return at
}
