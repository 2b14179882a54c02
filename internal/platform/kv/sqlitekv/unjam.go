package sqlitekv

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"tideline.example/driftwood/internal/platform/box"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
)

// Release 2.0.0 let its log take the room that emptying it needs. But many frames of a log are spent: a later
// one has their page, or the main file has. So the others move into their places, the log is cut, and the main
// file grows into that room. This is repeated until the log is empty.
//
// SQLite could not read the log meanwhile, so its header is first replaced by a squeeze. From then on each page that
// the main file has yet to get is in the last sound frame with its number. A move only copies that frame to an
// earlier place, so this holds after any power cut.
//
// Without that log the main file would pass for a whole store, and release 2.0.0 would discard the log. So the main
// file first gets a first page of a version that no program opens, and the true one comes last.
type squeeze struct {
	Mark  [16]byte
	Done  int64 // the main file has the pages up to this turn
	Count int64 // and will have so many
}

const squeezedVersion = -1

func (s squeeze) turnOf(page int64) int64 {
	if page == 1 {
		return s.Count + 1
	}
	return page
}

var squeezeMark = [16]byte([]byte("driftwood unjam1"))

// With fewer spent frames, an empty log would leave no room to delete in.
const leastSpent = 16

// squeezeOf finds a squeeze that was cut short.
func squeezeOf(l *logFile) (s squeeze, found bool) {
	binary.Decode(l.header, binary.BigEndian, &s)
	return s, l.headed && s.Mark == squeezeMark
}

// unjam follows the measuring of the log, and reports as that does. If a squeeze cannot be finished on the disk,
// it is finished in memory, and the store can be read.
func (db *DB) unjam(wentBack bool) (bool, error) {
	s, begun := squeezeOf(db.log)
	if !begun && (wentBack || !db.jammed(&s)) {
		return wentBack, nil
	}
	cause := db.readOnly
	if cause == nil {
		cause = db.withReserve(func() error { return db.squeeze(s, begun) })
	}
	wentBack, err := db.measureLogSurely()
	if err != nil {
		return false, err
	}
	if s, begun = squeezeOf(db.log); !begun {
		return wentBack, db.main.measure()
	}
	if !durable.Full(cause) && !durable.ReadOnly(cause) {
		return false, cmp.Or(cause, errRecovered)
	}
	copied, err := db.copyInMemory(db.logLength.Load())
	if err != nil {
		return false, errors.Join(cause, err)
	}
	if err := copied.squeeze(s, true); err != nil {
		return false, errors.Join(cause, err, copied.closeFiles())
	}
	db.readFrom(copied, cause)
	db.sameRows = true
	return false, nil
}

// jammed reports a log of release 2.0.0 that the disk has no room to empty, and plans its squeeze.
func (db *DB) jammed(s *squeeze) bool {
	l := db.log
	if db.readOnly != nil || l.age != 0 || l.synced == 0 {
		return false
	}
	if _, err := l.seek(l.synced - frameSize); err != nil {
		return false
	}
	*s = squeeze{Mark: squeezeMark, Count: l.pagesAfter()}
	const rounding = 4 * pageSize
	need := max(s.Count-db.main.length, 0)*pageSize + db.main.ages.lacks(s.Count) + rounding
	return db.Disk.Free(db.dir())+db.reserveOnDisk() < need
}

func (db *DB) squeeze(s squeeze, begun bool) error {
	l, end := db.log, db.log.synced
	if begun {
		end = db.logLength.Load() - box.Overhead
	}
	slots := (end - logHeaderSize) / frameSize
	live, err := db.lastFrames(s, slots, begun)
	if err != nil {
		return err
	}
	// The list of ages does not count beside this log, and would once that is empty.
	if err := db.forgetAges(); err != nil {
		return err
	}
	if err := l.cutTo(slots); err != nil {
		return err
	}
	for {
		unwritten := db.writePages(&s, live)
		if err := db.main.Sync(); err != nil || unwritten != nil && !durable.Full(unwritten) {
			return cmp.Or(err, unwritten)
		}
		if unwritten == nil {
			break
		}
		// A disk that needs room to overwrite a page would need it for the moves too.
		_, grows := live[1]
		hopeless := slots-int64(len(live)) < leastSpent || s.Done < db.main.count || !grows
		if slots == int64(len(live)) || !begun && hopeless {
			return unwritten
		}
		if !begun {
			if err := db.writeFirstPage(live, markSqueezed); err != nil {
				return err
			}
		}
		// Only the room that the pages need is given up, since another program may take it.
		const rounding = 8
		slots, begun = max(int64(len(live)), slots-int64(len(live))-rounding), true
		if err := l.compact(s, live, slots); err != nil {
			return err
		}
	}
	if err := db.main.keepPages(s.Count); err != nil {
		return err
	}
	if err := db.main.Sync(); err != nil {
		return err
	}
	// If the first page is torn, 2.0.0 repairs the store. It must then find no other frame to apply.
	if s.Done = max(s.Done, s.Count); begun {
		if err := l.compact(s, live, slots); err != nil {
			return err
		}
	}
	if err := db.writeFirstPage(live, func([]byte) {}); err != nil {
		return err
	}
	if s.Done = s.turnOf(1); db.ReservePath != "" && l.blank(s) == nil {
		return nil
	}
	return l.cutTo(0)
}

func markSqueezed(first []byte) {
	binary.Encode(first[userVersionAt:], binary.BigEndian, int32(squeezedVersion))
	clear(first[pageCountAt:][:4]) // or SQLite would call the shorter file damaged
}

// writeFirstPage gives the main file the log's first page, if that is live, with some change.
func (db *DB) writeFirstPage(live map[int64]int64, change func([]byte)) error {
	slot, found := live[1]
	if !found {
		return nil
	}
	frame := make([]byte, frameHeaderSize+pageRoom)
	if _, err := db.log.read(frame, slotAt(slot)); err != nil {
		return err
	}
	change(frame[frameHeaderSize:])
	if err := db.main.writePage(1, frame[frameHeaderSize:]); err != nil {
		return err
	}
	return db.main.Sync()
}

func (l *logFile) mark(s squeeze) error {
	header, _ := binary.Append(nil, binary.BigEndian, s)
	if err := l.write(header, 0, 0); err != nil {
		return err
	}
	return l.Sync()
}

// blank ends a squeeze, and keeps the log's room as the reserve. The header goes last, since it shows that the frames are spent.
func (l *logFile) blank(s squeeze) error {
	if err := l.mark(s); err != nil {
		return err
	}
	if err := l.zero(slotAt(0), l.length.Load()); err != nil {
		return err
	}
	return l.zero(0, slotAt(0))
}

func slotAt(slot int64) int64 { return onDisk(logHeaderSize + slot*frameSize) }

// lastFrames finds the slot of each page that the main file has yet to get. Only a squeeze can have torn a frame.
func (db *DB) lastFrames(s squeeze, slots int64, begun bool) (map[int64]int64, error) {
	live, frame := make(map[int64]int64), make([]byte, frameHeaderSize+pageRoom)
	for slot := range slots {
		_, err := db.log.read(frame, slotAt(slot))
		if begun && errors.Is(err, kv.ErrDamaged) {
			continue
		} else if err != nil {
			return nil, err
		}
		if page := int64(binary.BigEndian.Uint32(frame)); s.Done < s.turnOf(page) && page <= s.Count {
			live[page] = slot
		}
	}
	return live, db.confirmUnread()
}

// writePages gives the main file as many pages as it takes, but for the first, and strikes them from the list.
func (db *DB) writePages(s *squeeze, live map[int64]int64) error {
	frame := make([]byte, frameHeaderSize+pageRoom)
	for _, page := range slices.Sorted(maps.Keys(live)) {
		if page == 1 {
			continue
		}
		s.Done = page - 1
		if _, err := db.log.read(frame, slotAt(live[page])); err != nil {
			return err
		}
		if err := db.main.writePage(page, frame[frameHeaderSize:]); err != nil {
			return err
		}
		delete(live, page)
	}
	return nil
}

// compact cuts the log to so many slots, with the live frames in them and zeros in the rest.
func (l *logFile) compact(s squeeze, live map[int64]int64, keep int64) error {
	if err := l.mark(s); err != nil {
		return err
	}
	taken := make(map[int64]bool)
	for _, slot := range live {
		taken[slot] = true
	}
	free, frame := int64(0), make([]byte, frameHeaderSize+pageRoom)
	for _, page := range slices.Sorted(maps.Keys(live)) {
		if live[page] < keep {
			continue
		}
		for taken[free] {
			free++
		}
		if _, err := l.read(frame, slotAt(live[page])); err != nil {
			return err
		}
		if err := l.write(frame, slotAt(free), 0); err != nil {
			return err
		}
		live[page], taken[free] = free, true
	}
	for slot := range keep {
		if taken[slot] {
			continue
		}
		if err := fillWithZeros(l, slotAt(slot), slotAt(slot+1)); err != nil {
			return err
		}
	}
	if err := l.Sync(); err != nil {
		return err
	}
	return l.cutTo(keep)
}

// cutTo keeps so many frames, and without any not even the header.
func (l *logFile) cutTo(slots int64) error {
	length := slotAt(slots)
	if slots == 0 {
		length = 0
	}
	if err := l.Truncate(length); err != nil {
		return err
	}
	return errors.Join(l.Sync(), l.measureFile()) // the file is shorter even if the sync fails
}
