package send

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A cancel moves the later messages to a segment that no earlier backup knows. So its header has a note, which later
// headers inherit: the runs that the messages came from, and the messages that were cancelled. A sender that is
// restored can then tell which of its letters a lost phone has taken.
//
// The note is written among the header's runs, under ids that no run has, so other readers pass over it. Its last entry
// gives its length, and how many letters moved. The run that has those comes next.

// mostMoves bounds a note. A header has only the newest, so that it keeps most of its room for true runs.
const mostMoves = 12

var noteID = [4]byte{'m', 'o', 'v', 'e'}

func movedID(run [4]byte) [4]byte { return tag("moved", run) }

func cancelledID(m *pending) [4]byte { return tag("cancelled", m.ID[:]) }

// noteCancel comes before the stream is cut. A run is listed before every cancel that it has suffered, so a note
// stays true when it loses its start.
func (s *stream) noteCancel(cut uint64, gone *pending) {
	for _, seg := range s.segments[:s.firstUnsealed()] {
		if seg.end() > cut {
			start := seg.header.Start(seg.ack.Segment)
			s.moves = append(s.moves, wire.Run{ID: movedID(start.ID), Letters: start.Letters + uint64(seg.count)})
		}
	}
	if len(s.moves) > 0 {
		s.moves = append(s.moves, wire.Run{ID: cancelledID(gone)})
		s.moves = s.moves[max(len(s.moves)-mostMoves, 0):]
	}
}

// noteFor is for the segment that begins with the moved letters.
func (s *stream) noteFor(letters uint64) []wire.Run {
	if len(s.moves) == 0 {
		return nil
	}
	return slices.Concat(s.moves, []wire.Run{{ID: noteID, Letters: letters*(mostMoves+1) + uint64(len(s.moves))}})
}

// readNote reads the note that ends a list of runs.
func readNote(runs []wire.Run) (moves []wire.Run, letters uint64) {
	end := len(runs) - 1
	length := int(runs[end].Letters % (mostMoves + 1))
	return runs[max(end-length, 0):end], runs[end].Letters / (mostMoves + 1)
}

func endsNote(run wire.Run) bool { return run.ID == noteID }

// withNote puts a note in the place of any that a header has inherited.
func withNote(runs, note []wire.Run) []wire.Run {
	for end := slices.IndexFunc(runs, endsNote); end >= 0; end = slices.IndexFunc(runs, endsNote) {
		moves, _ := readNote(runs[:end+1])
		runs = slices.Concat(runs[:end-len(moves)], runs[end+1:])
	}
	return slices.Concat(runs, note)
}

// lastMoved is the stream's last letter that an ack accounts for by a note, or zero. The cancelled messages
// before it are not delivered, and the recount is told of them.
func (s *stream) lastMoved(f *wire.OldDelivered) (last uint64) {
	var taken wire.Header
	taken.Follow(f.Segment, &f.Opening.Header, f.Acked)
	for i, next := range taken.Runs[1:] {
		if !endsNote(taken.Runs[i]) || next.Letters == 0 {
			continue
		}
		moves, letters := readNote(taken.Runs[:i+1])
		var listed uint64
		for _, seg := range s.doubtful() {
			listed = max(listed, lastListed(seg, moves, movedID))
		}
		if own, known := s.ownMoved(moves, listed); known {
			letters = min(letters, own)
		}
		// The letters that were not acknowledged are the last of those that moved.
		left := letters - min(next.Letters, letters)
		for _, m := range slices.Backward(s.messages[:s.firstAfter(listed)]) {
			switch {
			case slices.Contains(moves, wire.Run{ID: cancelledID(&m)}):
				s.recount.cancelled[m.pos] = true
			case left > 0:
				left -= min(m.Letters(), left)
			default:
				last = max(last, m.Last)
			}
		}
	}
	return last
}

// ownMoved counts the letters that moved and that this store has. The rest were written after its backup, and so came last.
// It must have the note's last cancelled message, and all from there: a stream that has retired a chain may have lost some.
func (s *stream) ownMoved(moves []wire.Run, listed uint64) (letters uint64, known bool) {
	for _, m := range slices.Backward(s.messages[:s.firstAfter(listed)]) {
		switch at := slices.Index(moves, wire.Run{ID: cancelledID(&m)}); {
		case at < 0:
			letters += m.Letters()
		case at == len(moves)-1:
			return letters, len(s.retired) == 0
		}
	}
	return 0, false
}

// spare takes out the messages up to a letter that the lost store cancelled. Nobody has had them, so they are still owed.
func (o *Outbox) spare(s *stream, upTo uint64) []pending {
	isSpared := func(m pending) bool { return m.Last <= upTo && s.recount.cancelled[m.pos] }
	rest := slices.DeleteFunc(slices.Clone(s.messages), isSpared)
	s.messages = slices.DeleteFunc(s.messages, func(m pending) bool { return !isSpared(m) })
	spared := o.takeOut(s)
	s.messages = rest
	return spared
}
