package team

import "slices"

// Phones of earlier releases hold the same changes under the same version, and in two cases make another list of them. Nothing shows
// which phones those are. So a manager's phone signs a plain change that every release counts.

// Reaffirming returns that update, if the list needs one. The cases are:
//
//   - Several managers have each declined another removal of someone. Release 4.0.0 leaves her out, and no release gives her office back.
//   - A manager of release 3.0.0 has added someone again after a cut. That change is Gapped, so where the removal is still held, it wins.
func (l *List) Reaffirming() (u Update, needed bool) {
	l.steps = 0
	isWhole := !slices.Contains(l.whole, false)
	for at, c := range l.Changes {
		overturns, hidesRemovals := c.overturns(), c.Gapped && isWhole && l.isSinceCut(c.Hash())
		if !l.gives[at] || (!overturns && !hidesRemovals) {
			continue
		}
		for _, e := range c.Edits {
			isPlain := func(by int) bool {
				return l.gives[by] && !(hidesRemovals && l.Changes[by].Gapped) && l.sawAll(by, l.against(e))
			}
			m, listed := l.Find(e.Name)
			switch {
			case l.isSpent():
				return Update{}, false
			case e.Verb < Add || (e.Verb != Open && !listed) || l.against(e) == nil:
			case (e.Verb != Add && !overturns) || !l.outlasts(at, e) || slices.ContainsFunc(l.did[action{e.Verb, e.Name}], isPlain):
			case e.Verb == Add && !slices.Contains(u.Add, m):
				u.Add, u.undo = append(u.Add, m), append(u.undo, Edit{Add, m})
			case e.Verb != Add && !slices.Contains(u.undo, e):
				u.undo = append(u.undo, e)
			}
		}
	}
	return u, u.undo != nil
}
