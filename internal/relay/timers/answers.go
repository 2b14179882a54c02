package timers

import "time"

// Copying answers between relays.
const (
	// SettleWithoutAnswers is how long a relay whose letters are confirmed waits for its cellmates to copy its answers.
	SettleWithoutAnswers = 2 * time.Second
	// SecondWord is how long another relay has to vouch for a page of answers. After that their signatures are checked.
	SecondWord = time.Second / 4
	// FruitlessPage is the rest after a page that brought no answer.
	FruitlessPage = 100 * time.Millisecond
)
