package label

import (
	"encoding/binary"
	"errors"
	"math"

	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Location is a place on WGS 84. It travels to within about a centimetre.
type Location struct {
	Latitude, Longitude float64 // in degrees north and east
	Accuracy            float64 // in metres, or 0 if it is not known
}

const (
	stepsInADegree = 1e7
	worstAccuracy  = 1 << 25 // more than any distance on Earth
)

// ErrBadLocation reports a location that is not on the globe.
var ErrBadLocation = errors.New("a location is a latitude from -90 to 90, a longitude from -180 to 180, and perhaps an accuracy in metres")

// Check refuses what Code could not carry, NaN included.
func (l Location) Check() error {
	if math.Abs(l.Latitude) <= 90 && math.Abs(l.Longitude) <= 180 && l.Accuracy >= 0 && l.Accuracy <= worstAccuracy {
		return nil
	}
	return ErrBadLocation
}

// steps is a location as it travels, in whole numbers that are not negative.
type steps struct{ north, east, metres int64 }

func (s *steps) Code(c *wire.Coder) {
	wire.Int(c, &s.north, 180*stepsInADegree)
	wire.Int(c, &s.east, 360*stepsInADegree)
	wire.Int(c, &s.metres, worstAccuracy)
}

// Field is for a location that has passed Check.
func (l Location) Field() Field {
	from := func(degrees, least float64) int64 { return int64(math.Round((degrees - least) * stepsInADegree)) }
	return Field{Place, wire.Marshal(nil, &steps{from(l.Latitude, -90), from(l.Longitude, -180), int64(math.Ceil(l.Accuracy))})}
}

// Location is nil if the message has none.
func (f Fields) Location() *Location {
	var s steps
	if !f.read(Place, &s) {
		return nil
	}
	return &Location{float64(s.north-90*stepsInADegree) / stepsInADegree, float64(s.east-180*stepsInADegree) / stepsInADegree, float64(s.metres)}
}

// ReplyTo returns the id of the message that this one answers, or nil.
func (f Fields) ReplyTo() []byte {
	if id, _ := f.Get(Reply); IsShownID(id) {
		return id
	}
	return nil
}

// IsShownID reports whether some bytes could be a message's id, or a post's.
func IsShownID(id []byte) bool { return len(id) == len(proof.MessageID{}) || len(id) == len(PostID{}) }

// TeamField returns a field of kind Post or TeamNews.
func TeamField(kind Kind, ref team.Ref) Field { return Field{kind, wire.Marshal(nil, &ref)} }

// Team reads a field of kind Post or TeamNews.
func (f Fields) Team(kind Kind) (ref team.Ref, found bool) {
	found = f.Has(kind) && f.read(kind, &ref)
	return ref, found
}

// QuestionField returns a field of kind Question.
func QuestionField(number uint64) Field {
	return Field{Question, binary.BigEndian.AppendUint64(nil, number)}
}

// Question returns the number in a field of that kind, or zero.
func (f Fields) Question() uint64 {
	if value, _ := f.Get(Question); len(value) == 8 {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// Automatic reports whether a message is from one program to another. It enters no inbox.
func (f Fields) Automatic() bool {
	return f.Has(Unread) || f.Has(TeamNews) || f.Has(RollCallNote) || f.Has(Deal) || f.Has(Erased)
}

// Urgent reports whether a message goes ahead of its sender's mail to other people. Those of a roll call or a call for help do.
func (f Fields) Urgent() bool { return f.Has(RollCall) || f.Has(RollCallNote) || f.Has(Duty) }

// WellFormed reports whether each field that a reader must understand has a value that parses.
func (f Fields) WellFormed() bool {
	return (!f.Has(Unread) || f.read(Unread, new(Report))) &&
		(!f.Has(Post) || f.read(Post, new(team.Ref))) &&
		(!f.Has(TeamNews) || f.read(TeamNews, new(team.Ref))) &&
		(!f.Has(Place) || f.read(Place, new(steps)))
}

func (f Fields) read(kind Kind, v wire.Layout) bool {
	value, found := f.Get(kind)
	return found && wire.Unmarshal(value, v) == nil
}
