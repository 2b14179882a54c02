package letter

import (
	"crypto/ed25519"
	"crypto/sha256"

	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// An alarm is sealed as a letter is, and has its own signature and ref. A relay that could make a letter of it could put
// its message into the inbox ahead of its turn.

const alarmPrefix = "driftwood/6 alarm\x00"

func alarmDigest(l *wire.Letter) digest {
	return sha256.Sum256(wire.Marshal([]byte(alarmPrefix), (*unsigned)(l)))
}

// SignAlarm completes an alarm's letter.
func SignAlarm(key ed25519.PrivateKey, l *wire.Letter) {
	l.Sig = curve.Sign(key, alarmDigest(l).signedText())
}

// AlarmSigned reports whether the key signed the letter as an alarm.
func AlarmSigned(sender roster.Key, l *wire.Letter) bool {
	return curve.Verify(sender, alarmDigest(l).signedText(), l.Sig[:])
}

// AlarmRef is what an alarm's tags are of.
func AlarmRef(l *wire.Letter) wire.Ref { return alarmDigest(l).ref(l) }
