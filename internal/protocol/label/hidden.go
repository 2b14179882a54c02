package label

import "slices"

// A Hidden says how a device treats one kind of message that no person wrote. None of them enters an inbox, is copied to a further
// device, or can be deleted while it waits.
type Hidden struct {
	Kind Kind
	// Listed says that its row stays in the outbox once it is delivered. No kind that can hold someone's words or place does.
	Listed bool
	// Perishes says that it does not wait for a name's next device, which is told afresh whatever it should know.
	Perishes bool
}

// hiddenKinds ends with Unread, since an empty one stands beside some other kinds, to hide them from earlier releases.
var hiddenKinds = []Hidden{
	{Kind: TeamNews},
	{Kind: RollCallNote},
	{Kind: Deal},
	{Kind: Erased},
	{Kind: Timer, Perishes: true},
	{Kind: Devices, Perishes: true},
	{Kind: Duty, Perishes: true},
	{Kind: Finder, Perishes: true},
	{Kind: Choices, Perishes: true},
	{Kind: Acceptance},
	{Kind: GivenUp, Listed: true},
	{Kind: Unread, Listed: true},
}

// Hidden is zero for a message that is not Automatic.
func (f Fields) Hidden() Hidden {
	if !f.Automatic() {
		return Hidden{}
	}
	return hiddenKinds[slices.IndexFunc(hiddenKinds, func(h Hidden) bool { return f.Has(h.Kind) })]
}
