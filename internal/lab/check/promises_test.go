package check

import (
	"testing"

	"tideline.example/driftwood/internal/lab/history"
	"tideline.example/driftwood/internal/lab/workload"
)

type args = workload.Args

func TestRostersOnlyRise(t *testing.T) {
	tell(t, []story{
		{"a restart on the same roster", "", "", func(s *script) {
			s.burn(10, nil)
			s.device(20, workload.CrashDevice, 0, args{})
			s.up(21, 0, 2)
		}},
		{"a rollback", Rollback, "", func(s *script) {
			s.burn(10, nil)
			s.holds(20, 0, 1)
			s.holds(21, 0, 2)
		}},
		{"a rollback across a crash", Rollback, "", func(s *script) {
			s.burn(10, nil)
			s.device(20, workload.CrashDevice, 0, args{})
			s.up(21, 0, 1)
			s.holds(22, 0, 2)
		}},
		{"a restore to an older roster", "", "", func(s *script) {
			s.burn(10, nil)
			s.restore(5, 100, 0, 1)
			s.holds(101, 0, 2)
		}},
		{"a restore to below its snapshot", Rollback, "", func(s *script) {
			s.burn(10, nil)
			s.restore(15, 100, 0, 1)
			s.holds(101, 0, 2)
		}},
		{"a version that was never published", Unpublished, "", func(s *script) { s.holds(5, 0, 9) }},
		{"another text under a published version", Unpublished, "", func(s *script) {
			s.add(5, history.Event{Kind: history.Roster, Version: 1, Sum: "forged"})
		}},
		{"a roster held before its publication", Unpublished, "", func(s *script) {
			s.holds(5, 0, 2)
			s.burn(10, nil)
		}},
		{"two texts published under one version", Forked, "", func(s *script) {
			s.add(5, history.Event{Kind: history.Published, Version: 1, Sum: "other"})
		}},
	})
}

func TestOnceAndInOrder(t *testing.T) {
	tell(t, []story{
		{"two senders interleave", "", "", func(s *script) {
			a, b, c := s.save(1, 0, 1), s.save(2, 2, 1), s.save(3, 0, 1)
			s.read(4, b, 1)
			s.read(5, a, 2)
			s.read(6, c, 3)
		}},
		{"a loss", Lost, "", func(s *script) { s.save(1, 0, 1) }},
		{"a duplicate", Duplicate, "", func(s *script) {
			m := s.save(1, 0, 1)
			s.read(2, m, 1)
			s.read(3, m, 2)
		}},
		{"a re-read after a crash", "", "", func(s *script) {
			a, b := s.save(1, 0, 1), s.save(2, 0, 1)
			s.read(3, a, 1)
			s.read(4, b, 2)
			s.read(6, a, 1)
		}},
		{"a reordering", Reordered, "", func(s *script) {
			a, b := s.save(1, 0, 1), s.save(2, 0, 1)
			s.read(3, b, 1)
			s.read(4, a, 2)
		}},
		{"a reordering across the sender's crash", Reordered, "", func(s *script) {
			a := s.save(1, 0, 1)
			s.device(2, workload.CrashDevice, 0, args{})
			s.up(3, 0, 1)
			s.read(5, s.save(4, 0, 1), 1)
			s.read(6, a, 2)
		}},
		{"a position used twice", InboxChanged, "", func(s *script) {
			s.read(2, s.save(1, 0, 1), 1)
			s.read(4, s.save(3, 0, 1), 1)
		}},
		{"a wrong body", Altered, "", func(s *script) { s.read(2, s.save(1, 0, 1), 1).Sum = "other" }},
		{"a wrong sender", Altered, "", func(s *script) { s.read(2, s.save(1, 0, 1), 1).From = 2 }},
		{"a copy for someone else", Altered, "", func(s *script) {
			m := s.save(1, 0, 1)
			s.read(2, m, 1)
			s.read(2, m, 1).To = 3
		}},
		{"a body from nowhere", Altered, "", func(s *script) { s.add(1, history.Event{Kind: history.Received, ID: -1, Pos: 1}) }},
		{"accepted and stuck", Stranded, "", func(s *script) { s.accept(1, 0, 1) }},
		{"accepted and forgotten in a crash", Stranded, "", func(s *script) {
			s.accept(1, 0, 1)
			s.device(2, workload.CrashDevice, 0, args{})
			s.up(3, 0, 1)
		}},
		{"killed before accepting", "", NeverAccepted, func(s *script) {
			s.hand(1, 0, 1)
			s.device(1.001, workload.CrashDevice, 0, args{})
			s.up(3, 0, 1)
		}},
		{"no answer", Unanswered, "", func(s *script) { s.hand(1, 0, 1) }},
		{"delivered to nobody", FalseDelivered, "", func(s *script) {
			s.add(2, history.Event{Kind: history.Delivered, ID: s.accept(1, 0, 1)})
		}},
		{"one liar excuses nothing", Lost, "", func(s *script) {
			s.relay(1, workload.Hostile, "b1")
			s.save(2, 0, 1)
		}},
		{"two liars in the recipient's cell", "", CellSeized, func(s *script) {
			s.relay(1, workload.Hostile, "b1")
			s.relay(1, workload.Hostile, "b2")
			s.save(2, 0, 1)
		}},
	})
}

func TestDestroyedDevices(t *testing.T) {
	tell(t, []story{
		{"the recipient", "", RecipientDestroyed, func(s *script) {
			s.save(1, 0, 1)
			s.device(2, workload.DestroyDevice, 1, args{})
		}},
		{"the recipient, after passing over a message", Lost, "", func(s *script) {
			s.save(1, 0, 1)
			s.read(3, s.save(2, 0, 1), 1)
			s.device(4, workload.DestroyDevice, 1, args{})
		}},
		{"the sender, before saved", "", SenderDestroyed, func(s *script) {
			s.accept(1, 0, 1)
			s.device(2, workload.DestroyDevice, 0, args{})
		}},
		{"the sender, after saved", Lost, "", func(s *script) {
			s.save(1, 0, 1)
			s.device(2, workload.DestroyDevice, 0, args{})
		}},
		{"the sender, leaving a hole", Skipped, "", func(s *script) {
			s.accept(1, 0, 1)
			s.read(3, s.save(2, 0, 1), 1)
			s.device(4, workload.DestroyDevice, 0, args{})
		}},
		{"a sender that waits for saved for ever", Stranded, "", func(s *script) {
			s.accept(1, 0, 1)
			s.device(2, workload.DestroyDevice, 0, args{When: "saved"})
		}},
	})
}

func TestRestoredDevices(t *testing.T) {
	tell(t, []story{
		{"a recipient reads again what the restore took", "", ReadAgain, func(s *script) {
			m := s.save(6, 0, 1)
			s.read(7, m, 1)
			s.restore(5, 10, 1, 1)
			s.read(12, s.save(11, 2, 1), 1)
			s.read(13, m, 2)
		}},
		{"a recipient reads again what the snapshot held", Duplicate, "", func(s *script) {
			m := s.save(1, 0, 1)
			s.read(2, m, 1)
			s.restore(5, 10, 1, 1)
			s.read(12, m, 2)
		}},
		{"a recipient reads it twice more", Duplicate, ReadAgain, func(s *script) {
			m := s.save(6, 0, 1)
			s.read(7, m, 1)
			s.restore(5, 10, 1, 1)
			s.read(11, s.save(10.5, 2, 1), 1)
			s.read(12, m, 2)
			s.read(13, m, 3)
		}},
		{"it reads that again after its positions have jumped", "", ReadAgain, func(s *script) {
			m := s.save(6, 0, 1)
			s.read(7, m, 1)
			s.restore(5, 10, 1, 1)
			s.read(12, m, 1e15)
		}},
		{"after a jump it reads again what a late snapshot held", Duplicate, "", func(s *script) {
			m := s.save(6, 0, 1)
			s.read(7, m, 1)
			s.restore(5, 10, 1, 1)
			s.read(11, m, 1)
			s.read(12, m, 1e15)
		}},
		{"a gap that is not reported after a jump", SilentGap, "", func(s *script) {
			s.read(7, s.save(6, 0, 1), 1)
			s.restore(5, 10, 1, 1)
			s.read(12, s.save(11, 0, 1), 1e15)
		}},
		{"a gap that is reported", "", LostToRestore, func(s *script) {
			s.read(7, s.save(6, 0, 1), 1)
			s.restore(5, 10, 1, 1)
			s.add(12, history.Event{Kind: history.Gap, Device: 1, From: 0})
			s.read(12, s.save(11, 0, 1), 1)
		}},
		{"a gap that is not", SilentGap, "", func(s *script) {
			s.read(7, s.save(6, 0, 1), 1)
			s.restore(5, 10, 1, 1)
			s.read(12, s.save(11, 0, 1), 1)
		}},
		{"no gap, because the snapshot was a moment late", "", "", func(s *script) {
			s.read(5.01, s.save(4, 0, 1), 1)
			s.restore(5, 10, 1, 1)
			s.read(12, s.save(11, 0, 1), 2)
		}},
		{"a recipient swallows mail that it never had", Lost, "", func(s *script) {
			s.save(6, 0, 1)
			s.restore(5, 10, 1, 1)
			s.add(12, history.Event{Kind: history.Gap, Device: 1, From: 0})
		}},
		{"a sender forgets unsaved mail", "", SenderRestored, func(s *script) {
			s.accept(6, 0, 1)
			s.restore(5, 10, 0, 1)
			s.read(12, s.save(11, 0, 1), 1)
		}},
		{"a sender forgets mail from before its snapshot", Stranded, "", func(s *script) {
			s.accept(4, 0, 1)
			s.restore(5, 10, 0, 1)
		}},
		{"a sender's saved mail is lost", Lost, "", func(s *script) {
			s.save(6, 0, 1)
			s.restore(5, 10, 0, 1)
		}},
		{"a sender's new mail is taken for a repeat", Stranded, "", func(s *script) {
			s.restore(5, 10, 0, 1)
			s.accept(11, 0, 1)
		}},
		{"new mail overtakes forgotten mail", "", AcrossRestore, func(s *script) {
			m := s.save(6, 0, 1)
			s.restore(5, 10, 0, 1)
			s.read(12, s.save(11, 0, 1), 1)
			s.read(13, m, 2)
		}},
		{"new mail overtakes remembered mail", Reordered, "", func(s *script) {
			m := s.save(4, 0, 1)
			s.restore(5, 10, 0, 1)
			s.read(12, s.save(11, 0, 1), 1)
			s.read(13, m, 2)
		}},
		{"forgotten mail overtakes itself", Reordered, "", func(s *script) {
			a, b := s.save(6, 0, 1), s.save(7, 0, 1)
			s.restore(5, 10, 0, 1)
			s.read(12, b, 1)
			s.read(13, a, 2)
		}},
	})
}

func TestSavedIsProven(t *testing.T) {
	arrives := func(s *script, at float64, relays ...string) { s.read(at+1, s.save(at, 0, 2, relays...), 1) }
	tell(t, []story{
		{"the recipient's own word", "", "", func(s *script) { arrives(s, 1, []string{}...) }},
		{"one relay", FalseSaved, "", func(s *script) { arrives(s, 1, "a1") }},
		{"one relay twice", FalseSaved, "", func(s *script) { arrives(s, 1, "a1", "a1") }},
		{"a relay of another cell", FalseSaved, "", func(s *script) { arrives(s, 1, "a1", "b1") }},
		{"a relay that the sender knows is burned", FalseSaved, "", func(s *script) {
			s.burn(10, nil)
			arrives(s, 20, "a0", "a1")
		}},
		{"a burned relay, before the news arrives", "", "", func(s *script) {
			s.burn(10, nil)
			arrives(s, 10.1, "a0", "a1")
		}},
		{"a burned relay, in a freeze", FrozenSaved, "", func(s *script) {
			s.confine(5)
			s.burn(10, nil, 0)
			s.holds(scriptLength, 0, 2)
			arrives(s, 71, "a0", "a1")
		}},
		{"a burned relay, while its cellmate is held back too", "", "", func(s *script) {
			s.step(5, workload.HoldRoster, args{ForMS: 100_000, Relays: make([]workload.Relay, 1)}, history.Resolved{DeviceList: []int{0}, RelayNames: []string{"a1"}})
			s.burn(10, nil, 0)
			s.holds(106, 0, 2)
			arrives(s, 71, "a0", "a1")
		}},
	})
}

func TestRosterArrivesInTime(t *testing.T) {
	// Each case burns at 10 s. Device 0 is given its path at from, and must hold the roster 60 s later.
	none := func(*script) {}
	paths := []struct {
		name  string
		from  float64
		via   []string
		write func(s *script)
	}{
		{"connected", 10, nil, none},
		{"through one relay", 10, []string{"b2"}, none},
		{"offline at first", 40, nil, func(s *script) {
			s.device(5, workload.Offline, 0, args{})
			s.device(40, workload.Online, 0, args{})
		}},
		{"interrupted", 50, nil, func(s *script) {
			s.device(45, workload.Offline, 0, args{})
			s.device(50, workload.Online, 0, args{})
		}},
		{"slow to start again", 35, nil, func(s *script) {
			s.device(9, workload.CrashDevice, 0, args{DownMS: 20_000})
			s.up(35, 0, 1)
		}},
		{"restored", 100.1, nil, func(s *script) {
			s.holds(11, 0, 2)
			s.restore(5, 100, 0, 1)
		}},
		{"held back", 105, nil, func(s *script) { s.device(5, workload.HoldRoster, 0, args{ForMS: 100_000}) }},
		{"confined to a liar", 90, nil, func(s *script) {
			s.confine(5)
			s.device(90, workload.Reach, 0, args{})
		}},
		{"one foreign relay", 10, nil, func(s *script) { s.reach(5, 0, false, []string{"a0", "b1"}) }},
		{"one relay that is down", 30, nil, func(s *script) {
			s.reach(5, 0, false, []string{"b1"})
			s.relay(6, workload.Crash, "b1")
			s.relay(30, workload.Restart, "b1")
		}},
		{"one relay that is cut off", 30, nil, func(s *script) {
			s.reach(5, 0, false, []string{"b1"})
			s.relay(6, workload.Cut, "b1")
			s.relay(30, workload.Heal, "b1")
		}},
		{"only a relay that it does not know", 80, nil, func(s *script) {
			s.reach(10, 0, false, []string{"a3"})
			s.reach(80, 0, true, nil)
		}},
		{"the mirror", 10, nil, func(s *script) { s.reach(5, 0, true, nil) }},
		{"a mirror that was not given the roster", 80, []string{"b2"}, func(s *script) {
			s.reach(5, 0, true, nil)
			s.reach(80, 0, false, []string{"a1"})
		}},
		{"a chain of neighbours that one of them names", 25, nil, func(s *script) {
			s.reach(5, 0, false, nil)
			s.reach(5, 1, false, nil, 0, 2)
			s.device(5, workload.Offline, 1, args{})
			s.device(25, workload.Online, 1, args{})
		}},
	}
	for _, p := range paths {
		arrives := func(after float64) func(*script) {
			return func(s *script) {
				s.burn(10, p.via, 0)
				p.write(s)
				s.holds(p.from+after, 0, 2)
			}
		}
		tell(t, []story{{p.name + ", in time", "", "", arrives(59.9)}, {p.name + ", late", LateRoster, "", arrives(60.1)}})
	}

	wrote := func(s *script, at float64) { s.add(at, history.Event{Kind: history.Wrote, Device: 0, Relay: "a0"}) }
	cutOff := func(s *script, at float64) {
		s.add(-1, history.Event{Kind: history.Status})
		s.confine(5)
		s.burn(10, nil, 0)
		s.add(at, history.Event{Kind: history.Status, CutOff: true})
		s.holds(scriptLength, 0, 2)
	}
	tell(t, []story{
		{"never", LateRoster, "", func(s *script) { s.burn(10, nil, 0) }},
		{"the run ends first", "", EndedEarly, func(s *script) { s.burn(scriptLength-10, nil, 0) }},
		{"destroyed meanwhile", "", "", func(s *script) {
			s.burn(10, nil, 0)
			s.device(20, workload.DestroyDevice, 0, args{})
		}},
		{"a write in time", "", "", func(s *script) {
			s.burn(10, nil)
			wrote(s, 69)
		}},
		{"a late write", LateWrite, "", func(s *script) {
			s.burn(10, nil)
			wrote(s, 71)
		}},
		{"a frozen device writes", "", "", func(s *script) {
			cutOff(s, 69)
			wrote(s, 200)
		}},
		{"a frozen device takes its warning back", SilentFreeze, "", func(s *script) {
			cutOff(s, 30)
			s.add(100, history.Event{Kind: history.Status})
		}},
		{"a frozen device warns late", SilentFreeze, "", func(s *script) { cutOff(s, 71) }},
	})
}

func TestExpiry(t *testing.T) {
	sends := func(s *script, at float64) { s.read(at+1, s.save(at, 0, 1), 1) }
	short := func(write func(*script)) func(*script) {
		return func(s *script) {
			s.shortRoster()
			write(s)
		}
	}
	downFor := func(s *script, seconds float64) {
		s.device(50, workload.Clock, 0, args{OffsetMS: -3600_000})
		s.device(60, workload.CrashDevice, 0, args{})
		s.up(60+seconds, 0, 2)
	}
	tell(t, []story{
		{"a send just before", "", "", short(func(s *script) { sends(s, 99.999) })},
		{"a send at expiry", SentExpired, "", short(func(s *script) { sends(s, 100) })},
		{"a refusal at expiry", "", "", short(func(s *script) { s.refuse(100, 0, 1, "expired") })},
		{"a refusal before", RefusedWrongly, "", short(func(s *script) { s.refuse(99, 0, 1, "expired") })},
		{"a refusal for another reason", RefusedWrongly, "", short(func(s *script) { s.refuse(101, 0, 1, "busy") })},
		{"a refused send arrives", RefusedArrived, "", short(func(s *script) { s.read(102, s.refuse(101, 0, 1, "expired"), 1) })},
		{"a send after renewal", "", "", short(func(s *script) {
			s.publish(110, 3, week)
			s.adopt(111, 3)
			sends(s, 112)
		})},
		{"a clock that was fast for a moment", "", "", short(func(s *script) {
			s.device(10, workload.Clock, 0, args{OffsetMS: 3600_000})
			s.device(20, workload.Clock, 0, args{})
			s.refuse(30, 0, 1, "expired")
		})},
		{"a clock that was fast under the roster before", RefusedWrongly, "", short(func(s *script) {
			s.device(10, workload.Clock, 0, args{OffsetMS: 1e12})
			s.device(20, workload.Clock, 0, args{})
			s.publish(30, 3, week)
			s.adopt(31, 3)
			s.refuse(32, 0, 1, "expired")
		})},
		{"a slow clock on a running device", SentExpired, "", short(func(s *script) {
			s.device(50, workload.Clock, 0, args{OffsetMS: -3600_000})
			sends(s, 105)
		})},
		{"a slow clock, within the time spent down", "", SlowClock, short(func(s *script) {
			downFor(s, 20)
			sends(s, 115)
		})},
		{"a slow clock, past the time spent down", SentExpired, "", short(func(s *script) {
			downFor(s, 20)
			sends(s, 125)
		})},
		{"a slow clock revives a roster seen expired", SentExpired, "", short(func(s *script) {
			downFor(s, 20)
			s.refuse(101, 0, 1, "expired")
			sends(s, 102)
		})},
	})
}

func TestIncompleteRecords(t *testing.T) {
	tell(t, []story{
		{"no end", BadRecord, "", func(s *script) { s.events = s.events[:len(s.events)-1] }},
		{"nothing at all", BadRecord, "", func(s *script) { s.events = nil }},
		{"saved but never sent", BadRecord, "", func(s *script) { s.add(1, history.Event{Kind: history.Saved, ID: 4}) }},
	})
}
