package wire

// The forms of forward secrecy. All that they add lies in the letter's Seal, which package letter lays out.
const (
	Ticked   Form = 2 // a message that is also sealed under a key of its own, which both ends erase
	KeyAsk   Form = 3 // no message, but a request for such keys
	KeyGrant Form = 4 // the reply to that
)

// IsKeyLetter reports whether the ref is that of a KeyAsk or a KeyGrant. Those bear the highest date, so no message
// ever waits behind one. Nothing names them, and their recipient ends them with a refusal, so they leave no gap.
func (r Ref) IsKeyLetter() bool { return r.Date == MaxDate }
