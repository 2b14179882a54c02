package directory

// HasNoPhone reports whether the name's phone is known to be revoked, or two relays have said that it has never had one.
// A phone whose card only waits for another enroller's signature still counts.
func (d *Directory) HasNoPhone(name string) bool {
	view := d.View(name)
	if view.Known() {
		return view.Holder == nil && len(view.EndedKeys()) > 0
	}
	s := d.searches[name]
	return s != nil && s.denial != "" && !s.unadopted
}

// Awaits reports whether the name's next card is being searched for, and will therefore come without another question.
func (d *Directory) Awaits(name string) bool { return d.searches[name] != nil }
