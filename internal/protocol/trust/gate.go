package trust

// A Gate says whether a device may send. It never stops receiving, or the spread of rosters.
type Gate struct {
	Accept     bool  // new messages may join the outbox; false only under an expired roster
	Upload     bool  // messages may leave it
	Cause      Cause // why they may not
	ClockWrong bool  // the wall clock disagrees with signed dates, or with its own past
	Rebooted   bool  // so the roster may have expired unseen, and the home relays have not yet said the time
}

// A Cause is what holds a gate shut.
type Cause uint8

const (
	Open           Cause = iota
	Expired              // until the next roster
	AwaitingRoster       // the root was replaced, and the new one's roster has not come
	Storing              // a newer roster is on its way to the disk
	StoreFailing         // and the disk has refused it
	TimeUnknown          // the time is unknown after a reboot
)

var causes = [...]struct{ name, advice string }{
	Open:           {"open", ""},
	Expired:        {"expired", "The roster has expired. Connect to get a newer one, or import one from a file."},
	AwaitingRoster: {"awaiting roster", "The network's root key was replaced. Connect to get its roster, or import it from a file."},
	Storing:        {"storing roster", "A newer roster is being stored."},
	StoreFailing:   {"cannot store roster", "A newer roster cannot be written to the disk. Free some space; sending then resumes by itself."},
	TimeUnknown:    {"time unknown", "The clock may be behind after a restart. Messages wait until two relays confirm the roster."},
}

func (c Cause) String() string { return causes[c].name }

// String names the cause in a word or two.
func (g Gate) String() string { return g.Cause.String() }

// Advice says what is wrong and the way back. It is empty if all is well.
func (g Gate) Advice() string {
	switch {
	case g.ClockWrong && g.Cause == Expired:
		return "The roster counts as expired, and this device's clock is or was wrong. Set the clock, and connect."
	case g.ClockWrong && g.Cause == Open:
		return "This device's clock disagrees with the roster's date. Check the clock; if it is right, tell the network's operators."
	}
	return causes[g.Cause].advice
}
