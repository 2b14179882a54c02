package teams

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
)

// judge takes some news, sets it aside or drops it, unless it turns out to wait for something. The cheap checks come
// first. It returns about how many steps all that took.
func (s *Set) judge(n *news) (work int) {
	const toUnpack = 1 << 14
	h := s.get(n.ref.ID)
	if n.isQuestion() {
		s.drop(n)
		if !s.hasReadAllBefore(n) { // the list still goes, but ends no doubt, and a restored device asks again
			n.question = 0
		}
		s.answerQuestion(h, n.from, n.question)
		return 0
	}
	batch, err := team.Parse(n.ref.ID, n.packed)
	if err != nil {
		s.drop(n)
		s.askForAll(h, n)
		return toUnpack + min(len(n.packed)<<10, stepsATurn)
	}
	work = toUnpack + team.Work(batch.Changes)
	n.isWhole = n.ref.Version != 0 && !batch.Partial && (n.standing != doubted || n.answers)
	fresh := h.list.Unknown(slices.Concat(s.doubtedBefore(n, batch), batch.Changes))
	if slices.ContainsFunc(fresh, func(c *team.Change) bool { return !c.Signed(s.env.Roster().Network) }) {
		s.drop(n)
		return work
	}
	n.needs = s.needsOf(h, n, fresh)
	if s.waits(n) {
		return work
	}
	fresh = slices.DeleteFunc(fresh, s.unproven(h))
	isFirstLook, had := n.standing == unjudged, h.ref.Version
	if n.standing == unjudged && team.IsCutVersion(h.ref.Version) && !s.isContested(h, n, fresh) {
		s.noteLate(h, n, fresh)
	}
	// A farewell may come ahead of its signer's appointment.
	byUnknownManager := func(c *team.Change) bool { return !h.list.Holds(c.Hash()) && c.Takes() }
	switch lacked := h.list.Lacked(slices.Concat(fresh, batch.Changes)); {
	case batch.Partial && lacked != nil:
		s.awaitParents(h, n, fresh)
		n.needs.parent = lacked
	case h.list.Changes == nil:
		work += s.takeFirst(h, n, fresh, batch.Changes)
	case len(fresh) > 0 && s.withdraws(h, n, fresh[len(fresh)-1]):
		s.takeWithdrawal(h, n, h.list.Without(fresh[len(fresh)-1]))
	case n.ref.Version == 0 && len(fresh) == 0 && slices.ContainsFunc(batch.Changes, byUnknownManager):
		s.awaitAppointment(h, n, batch.Changes)
	case slices.ContainsFunc(fresh, (*team.Change).IsLegacyFarewell):
		if h.list.Manages(n.from) && !slices.ContainsFunc(h.list.Changes, func(c *team.Change) bool { return c.Made > fresh[0].Made }) {
			s.save(report.Removed, team.Merge(n.ref.ID))
		}
		s.drop(n)
	default:
		work += s.merge(h, n, fresh)
		s.keepLaterFarewell(h, n)
	}
	if isFirstLook && len(fresh) > 0 && h.ref.Version == had {
		s.answerUndoneFarewell(h, n, batch.Changes)
	}
	s.mend(h)
	if len(fresh) > 0 {
		work += h.list.Work()
	}
	return work
}

// isLaterFarewell reports whether news has a removal of the user that the device has not taken. A farewell has all her removals.
// The last may be of a manager whom an old list lacks, and may end a later membership whose list is still on its way.
func (s *Set) isLaterFarewell(h *held, n *news) bool {
	if n.ref.Version != 0 || n.standing == declined || h.state == report.Left {
		return false
	}
	return slices.ContainsFunc(n.changes(), func(c *team.Change) bool {
		isKept := func(other *team.Change) bool { return other.Hash() == c.Hash() }
		return c.Removes(s.self()) && !h.list.Knows(c) && !slices.ContainsFunc(h.changes(), isKept)
	})
}

// keepLaterFarewell takes back such news if its judging has dropped it.
func (s *Set) keepLaterFarewell(h *held, n *news) {
	if !slices.Contains(s.kept, n) && s.isLaterFarewell(h, n) {
		n.standing, n.judgedBy, n.pressing = early, h.ref.Version, false
		s.keep(h, n)
	}
}

// answerUndoneFarewell is for news that has not been taken. A member who shows a removal that has been undone needs the list,
// whatever becomes of the other changes that her phone has kept.
func (s *Set) answerUndoneFarewell(h *held, n *news, changes []*team.Change) {
	removesHer := func(c *team.Change) bool { return c.Removes(n.from) }
	if n.ref.Version == 0 && h.has(n.from) && slices.ContainsFunc(changes, removesHer) && h.list.KnowsRemovals(n.from, changes) {
		s.answer(h, n.from)
	}
}

// needsOf says what must be known before some changes are judged.
func (s *Set) needsOf(h *held, n *news, fresh []*team.Change) (needed needs) {
	// Relays stop a revoked key's own mail, but its thief could send changes from another phone. A manager answers for those that she sends.
	from, isUnproven := s.sourceOf(n), s.unproven(h)
	byManager := h.open() && h.list.Manages(from.Name) && !from.Ended
	seen := make(map[string]bool)
	for _, c := range fresh {
		if signer := c.Signer(); !seen[signer] && (isUnproven(c) || (signer != from.Name && !byManager)) {
			seen[signer], needed.signers = true, append(needed.signers, signer)
		}
	}
	// The one relay that has brought the news may have left out the end of its sender's key.
	needed.sender = h.open() && !from.Ended && slices.ContainsFunc(fresh, (*team.Change).Gives)
	needed.dismissals = h.list.Changes == nil && h.state != report.Accepted && s.mayLoseAuthority()
	needed.reading = needed.dismissals || (h.isShared() && slices.ContainsFunc(fresh, (*team.Change).Takes))
	return needed
}

func (s *Set) sourceOf(n *news) team.Source {
	return team.Source{Name: n.from, Ended: n.senderEnded || (n.key != wire.KeyID{} && s.cards.View(n.from).Excludes(n.key))}
}

// unproven returns a test of whether nothing shows that a change's key has held its signer's name. Its card is void
// once the enroller is dropped, but the desk that takes over either adopts that key or ends it.
func (s *Set) unproven(h *held) func(*team.Change) bool {
	type phone struct {
		name string
		key  wire.KeyID
	}
	var proven map[phone]bool
	return func(c *team.Change) bool {
		if proven == nil {
			proven = make(map[phone]bool)
			for _, earlier := range h.list.Changes {
				proven[phone{earlier.Signer(), earlier.Card.KeyID()}] = true
			}
		}
		p := phone{c.Signer(), c.Card.KeyID()}
		proven[p] = proven[p] || s.cards.Check(c.Card) != nil || slices.Contains(s.cards.View(p.name).Keys(), p.key)
		return !proven[p]
	}
}

func (s *Set) hasEndedKey(c *team.Change) bool {
	return s.cards.View(c.Signer()).Excludes(c.Card.KeyID())
}

// askForAll asks the sender of some news for her whole list.
func (s *Set) askForAll(h *held, n *news) {
	ref := n.ref
	ref.Version = max(ref.Version, h.ref.Version+1)
	s.compare(h, n.from, ref, 0)
}

// awaitParents sets aside changes that have come ahead of what they follow. A manager's removal of a member counts at once.
// Her dismissal of a manager cannot, since without its parents it would void all that the other had given. So posts wait.
func (s *Set) awaitParents(h *held, n *news, fresh []*team.Change) {
	fresh = slices.DeleteFunc(team.PlainRemovals(fresh), func(c *team.Change) bool { return c.Signer() != n.from })
	byManager := h.open() && h.list.Manages(n.from) && !s.isContested(h, n, fresh)
	n.pressing = byManager && slices.ContainsFunc(fresh, h.list.Dismisses)
	s.setAside(h, n, early)
	s.askForAll(h, n)
	if removals := slices.DeleteFunc(fresh, h.list.Dismisses); byManager && len(removals) > 0 {
		if list := h.list.With(removals...); list.Fits() && s.mayCarry(list, h.state) {
			s.moveTo(h, n, list)
		}
	}
}

// takeFirst is for a device that has no list. A farewell that has overtaken the first list waits for that, since alone
// it does not show that its signer is a manager.
func (s *Set) takeFirst(h *held, n *news, fresh, all []*team.Change) (work int) {
	if slices.ContainsFunc(fresh, (*team.Change).Gives) {
		sent := team.Merge(n.ref.ID, fresh...)
		list := sent.With(slices.DeleteFunc(h.changes(), sent.HasDeclined)...)
		s.join(h, s.sourceOf(n), list)
		if joined := s.get(list.ID); joined.open() && n.question == mayBeOld {
			joined.hearsay = true
			s.mistrust(joined)
		}
		work = max(sent.Work(), list.Work())
	}
	if h.hasFarewell() && n.ref.Version != 0 {
		s.answer(h, n.from)
	}
	if h = s.get(n.ref.ID); h.list.Changes == nil && n.ref.Version == 0 && slices.ContainsFunc(all, (*team.Change).Takes) {
		s.setAside(h, n, early)
	} else {
		s.drop(n)
	}
	if s.canvasses[n.ref.ID] != nil {
		s.notify(n.ref.ID)
	}
	return work
}

// join takes a first list. One whose last change has an ended key may be a thief's, so the user must accept
// it. It cannot be refused, or a team would end with its manager's phone.
func (s *Set) join(h *held, sender team.Source, list *team.List) {
	switch from, trusted := sender.Name, s.trustedManager(list, sender); {
	case list.Changes == nil || !list.Has(s.self()) || !list.Has(from):
	case h.hasFarewell() && !h.isKnownTo(list, s.self()): // as when it is from before the farewell's signer was appointed
	case h.state == report.Removed && !h.hasFarewell() && !list.Manages(from): // release 2 left nothing to tell an old list by
	case !list.Fits() || !s.mayCarry(list, report.Accepted) || (h.state != report.Accepted && !s.hasRoom(list)):
		s.env.Log.Warn("ignored a new team, as this device has no room for it", "from", from)
	case slices.ContainsFunc(list.Heads(), s.hasEndedKey), h.consent.hasLapsed:
		s.claim(s.save(report.Invited, list))
	case h.state == report.Accepted || from == s.self():
		s.save(report.Accepted, list)
	case trusted != "":
		if h.consent.sponsor, s.teams[list.ID] = s.sponsorOf(trusted), h; h.consent.sponsor.name != "" {
			s.nextSponsorLook.NoLater(s.env.Host, s.env.Now()+sponsorLook, s.watchSponsors)
		}
		s.save(report.Accepted, list)
	default:
		s.claim(s.save(report.Invited, list))
	}
}

// isKnownTo reports whether a list takes account of the farewell that is held. One that does not is older, or its managers have yet to be shown that.
func (h *held) isKnownTo(list *team.List, self string) bool {
	farewell := h.changes()
	return farewell == nil || (list.KnowsRemovals(self, farewell) && (list.Knows(farewell[0]) || team.IsCutVersion(list.Version)))
}

// trusts reports whether a new team needs no accepting: the user already deals with a manager of it, and it
// can't be taken for another.
func (s *Set) trusts(id team.ID, manager string) bool {
	manages := false
	for other, h := range s.load() {
		if h.state != report.Invited && other.Name == id.Name && other != id {
			return false
		}
		manages = manages || (h.state == report.Accepted && h.list.Manages(manager))
	}
	return manager == s.self() || s.hooks.Trusts(manager, manages)
}

// Admits reports whether the user has accepted a team, and whether its list lets someone post.
func (s *Set) Admits(id team.ID, from string) (isAccepted, mayPost bool) {
	h := s.get(id)
	return h.state == report.Accepted, h.letsPost(from)
}

// merge acts on changes to a list that is held, whose signatures are good.
func (s *Set) merge(h *held, n *news, fresh []*team.Change) (work int) {
	before, merged, from := h.list, h.list.With(fresh...), s.sourceOf(n)
	if merged.Version == before.Version {
		s.drop(n)
		if n.standing == unjudged {
			s.hearNothingNew(h, n)
		}
		return 0
	}
	// A manager stays one here until all that her dismissal follows has come, since it may take her word to believe that.
	dismissesEarly := func(c *team.Change) bool { return before.Dismisses(c) && !c.Removes(s.self()) && !merged.Precedes(c) }
	// But nobody sends that to a device which a manager has shown to be out.
	isShownOut := before.Manages(n.from) && merged.Manages(n.from) && !from.Ended && !merged.Has(s.self())
	takenByAnother := func(c *team.Change) bool {
		return c.Takes() && (c.Signer() != n.from || (s.hasEndedKey(c) && !from.Ended))
	}
	if from.Ended && n.standing == doubted { // her name may since have been made a manager, on another phone
		from.Former = true
	}
	switch {
	case !merged.Fits() || !s.mayCarry(merged, h.state):
		s.env.Log.Warn("ignored changes to a team, as they are too large", "from", n.from)
		s.drop(n)
	case n.ref.Version == 0 && !isShownOut && slices.ContainsFunc(fresh, dismissesEarly):
		if s.isStranded(h, n, merged, fresh) {
			s.doubt(h, n, merged, false)
			break
		}
		s.setAside(h, n, early)
		s.askManagers(before, merged.Ref)
	case n.inTime && !merged.Exceeds(before) && !slices.ContainsFunc(fresh, takenByAnother):
		s.drop(n)
		s.vouch(h, n, merged)
	case s.isContested(h, n, fresh):
		s.doubt(h, n, merged, true)
	default:
		s.follow(h, n, merged, before.Judge(merged, s.device(), from, s.hasEndedKey), from)
	}
	return 4 * merged.Work()
}

// isStranded reports whether a manager's device is shown, by someone on its list, a farewell whose parents may never come: its signer
// had lost her place or her phone. The sender's phone stays out of the team until a manager has settled that.
func (s *Set) isStranded(h *held, n *news, merged *team.List, fresh []*team.Change) bool {
	hers := slices.DeleteFunc(slices.Clone(fresh), func(c *team.Change) bool { return !c.Removes(n.from) })
	return s.manages(h) && h.has(n.from) && (slices.ContainsFunc(hers, s.hasEndedKey) || merged.Crosses(h.list.Changes, hers))
}

// follow acts on the verdict of the list that is held.
func (s *Set) follow(h *held, n *news, merged *team.List, verdict team.Verdict, from team.Source) {
	before := h.list
	// A manager who has lost her store cannot tell a thief's changes from true ones. The user, or the next member, must confirm them.
	isAnew := s.startedAnew(before, merged) && before.Has(n.from) && (!from.Ended || verdict == team.TakeBack)
	isRestored := h.unsure && s.isWanted(before.ID, n.from) && verdict == team.TakeBack
	wasDismissedFirst := h.dismissedBlind && before.Manages(s.device()) && before.Has(n.from) && !merged.Manages(s.device()) && !merged.Exceeds(before)
	switch {
	case verdict == team.Take || isAnew || isRestored || wasDismissedFirst:
		s.drop(n)
		if n.isWhole && verdict != team.TakeBack {
			s.hearWholeList(h, n)
		}
		s.advance(h, n, merged)
	case verdict == team.TakeBack:
		s.drop(n)
		s.moveTo(h, n, merged)
		s.publishOrLog(h, before, merged.Undoing(before), 0)
	default:
		if certain := before.Certain(merged, from, s.hasEndedKey); certain != before {
			s.moveTo(h, n, certain)
		}
		if !h.unsure && before.Has(n.from) && h.list.Manages(s.device()) && merged.Manages(s.device()) && merged.Exceeds(h.list) {
			merged = s.forestall(h, merged)
		}
		s.doubt(h, n, merged, false)
		s.showTheDoor(before, n)
	}
}

// forestall has a manager take back what doubted changes give, since some members may have them. It returns what they then make of her list.
func (s *Set) forestall(h *held, merged *team.List) *team.List {
	s.publishOrLog(h, h.list, merged.Undoing(h.list), 0)
	for _, name := range slices.DeleteFunc(merged.Others(s.self()), h.list.Has) {
		s.sayFarewell(h.list, name)
	}
	return merged.With(h.list.Beyond(merged)...)
}

// hearNothingNew follows a list that has no change which this device lacks.
func (s *Set) hearNothingNew(h *held, n *news) {
	if !h.list.Has(n.from) {
		s.showTheDoor(h.list, n)
		return
	}
	if !s.sourceOf(n).Ended {
		s.hearWitness(h, n.ref, n.from, n.key)
		s.readmit(h, n)
	}
	if n.isWhole && s.hearWholeList(h, n) {
		s.store(h)
		s.notify(h.ref.ID)
	}
	s.reply(h, n)
}

// showTheDoor is for a sender who is not on the list. She may have removed the managers, and would not believe them.
func (s *Set) showTheDoor(list *team.List, n *news) {
	if !list.Has(n.from) && n.ref.Version != 0 && s.mayHint(list, n.from) && s.maySay(saying{to: n.from, ref: list.Ref, withList: true}) {
		s.sayFarewell(list, n.from)
	}
}

// moveTo stores the list that some news has brought.
func (s *Set) moveTo(h *held, n *news, list *team.List) {
	s.noteNewcomers(h, n, list)
	if h.list.Exceeds(list) {
		h.suspect(n.behind, s.hooks.Inbox().Last)
	}
	switch {
	case !list.Has(s.self()):
		s.save(report.Removed, list)
		s.forgetOldEnds(list.ID)
	case h.state == report.Removed && len(list.Others(s.self())) > 0: // this manager had ended it
		s.save(report.Accepted, list)
	default:
		s.save(h.state, list)
	}
}

// advance goes to a merged list, and tells those who may lack some of it.
func (s *Set) advance(h *held, n *news, merged *team.List) {
	before := h.list
	s.moveTo(h, n, merged)
	if !merged.Has(s.self()) && s.startedAnew(before, merged) {
		s.withdraw(h, before)
	}
	if meant := merged.WithLatestPhone(s.cards.Own()); h.state == report.Accepted && merged.Manages(s.device()) && merged.EditsTo(meant) != nil {
		s.publishOrLog(h, merged, merged.Restoring(meant), 0)
		merged = h.list
	}
	for _, name := range merged.Overlooked(s.device(), before) {
		if !merged.Has(name) {
			s.sayFarewell(merged, name)
		} else if h.open() {
			s.tell(h.ref, h.packed, name)
		}
	}
	s.reply(h, n)
}

func (s *Set) reply(h *held, n *news) {
	switch {
	case n.ref.Version != 0:
		s.correct(h, n.from, n.ref)
	case h.has(n.from): // she has sent a farewell that has been undone
		s.answer(h, n.from)
	}
}

// startedAnew reports whether this is the founder's new phone, which set the team before it had the list of the last
// one. All that it then gets is as a first list. A farewell, which gives nothing, is not that list.
func (s *Set) startedAnew(before, merged *team.List) bool {
	byAnotherKey := func(c *team.Change) bool { return !s.env.Identity.Owns(c.Card) }
	byLastPhone := func(c *team.Change) bool { return c.Signer() == s.device() && byAnotherKey(c) }
	givenByAnother := func(c *team.Change) bool { return c.Gives() && byAnotherKey(c) }
	return !slices.ContainsFunc(before.Changes, givenByAnother) && slices.ContainsFunc(merged.Changes, byLastPhone)
}
