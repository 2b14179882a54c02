package timers

import "time"

// Copying answers between relays.
const (
	// SettleWithoutAnswers is how long a relay whose letters are confirmed waits for its cellmates to copy its answers.
	SettleWithoutAnswers = 2 * time.Second
	// SilentWithoutAnswers is how long after a start or a roster an owner that may lack answers replies to no question. It is enough for
	// the newest day's to come. It must end, since a relay that is down never gives its own, and a restored phone waits 10 s for a reply.
	SilentWithoutAnswers = 6 * time.Second
	// UnsureWithoutAnswers is how long its replies say that it may lack some. That holds up only mail which is late already.
	UnsureWithoutAnswers = time.Minute
	// SecondWord is how long another relay has to vouch for a page of answers. After that their signatures are checked.
	SecondWord = time.Second / 4
	// FruitlessPage is the rest after a full page that brought no answer.
	FruitlessPage = 100 * time.Millisecond
)
