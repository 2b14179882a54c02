package sqlitekv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
)

// A write that the disk loses, or a copy that is made while the store changes, leaves pages that are each
// sound, but of different moments. So the logs are numbered, and every frame and page bears the number
// of its log as its age. A file beside the store lists the age that each page should have.
//
// That file is sectors of numbers, each with a checksum. The first has the present log's age and length,
// and the others have the pages' entries. It holds no secret, and what it lacks is read from the pages again.
const (
	sectorSize    = 512
	sumAt         = sectorSize - 4
	agesPerSector = sumAt / 8
	anyAge        = math.MaxUint32 // of a page that could not be read
)

var errOtherAge = errors.New("it is from another moment than the rest of the store")

// An entry describes the last write of a page. Two copies of a folder count the same ages, so only the
// mark tells their writes apart. It is zero if the age was only copied from the page.
type entry struct{ Age, Mark uint32 }

// An agesHead is the file's first sector.
type agesHead struct {
	Now    uint32
	Logged int64
	_      uint64 // release 2.1.0 used these bytes
	Lost   bool
}

type ages struct {
	disk  durable.Disk
	path  string // empty if no ages are kept, and all are zero
	seed  uint32 // of the checksums, so that the list of a store with another key counts as missing
	file  durable.File
	size  int64 // of the file, as far as is known
	least int64 // it is never cut shorter

	now    uint32 // of the present log
	used   bool   // a page has that age already, so the next log needs another
	logged int64  // the log was this long after a sync, so less is damage and not a torn write
	unsure bool   // the file may not have those, and no log may grow until it has

	stray uint32 // of a log that was found to be later than the list, or zero
	lost  bool   // a log has lost commits. The file says so until the repair is stored, since a trim ends all other signs of it

	pages     []entry
	unsaved   map[int]bool // sectors of pages
	corrected bool         // the file still has ages for pages that release 2.0.0 has written since
}

func (a *ages) parseSector(data []byte, number int, values any) (sound bool) {
	if len(data) < (number+1)*sectorSize {
		return false
	}
	data = data[number*sectorSize:][:sectorSize]
	binary.Decode(data, binary.BigEndian, values)
	return binary.BigEndian.Uint32(data[sumAt:]) == a.sectorSum(data[:sumAt], number)
}

func (a *ages) sectorSum(data []byte, number int) uint32 {
	return crc32.Update(a.seed+uint32(number), crc32.IEEETable, data)
}

func (a *ages) open() (err error) {
	if a.file == nil {
		if a.file, err = a.disk.Open(a.path, os.O_WRONLY|os.O_CREATE); err != nil {
			return err
		}
		a.disk.SyncDir(filepath.Dir(a.path)) // without its name the file is only made again
	}
	return nil
}

// lacks is the room that the file still needs for so many pages.
func (a *ages) lacks(count int64) int64 {
	if a.path == "" {
		return 0
	}
	return max(int64(1+sectorsFor(count))*sectorSize-a.size, 0)
}

// lengthen takes that room, without which the log could not be emptied.
func (a *ages) lengthen(count int64) error {
	if a.lacks(count) == 0 {
		return nil
	}
	if err := a.open(); err != nil {
		return err
	}
	info, err := a.file.Stat()
	if err != nil {
		return err
	}
	if a.size = info.Size(); a.lacks(count) > 0 {
		err = fillWithZeros(a.file, a.size, a.size+a.lacks(count))
	}
	if err == nil {
		a.size += a.lacks(count)
	}
	return err
}

func (a *ages) writeSector(number int, values any) error {
	if err := a.open(); err != nil {
		return err
	}
	data := make([]byte, sumAt, sectorSize)
	binary.Encode(data, binary.BigEndian, values)
	_, err := a.file.WriteAt(binary.BigEndian.AppendUint32(data, a.sectorSum(data, number)), int64(number)*sectorSize)
	return err
}

// load reads the file, and fills in what that lacks from the main file and the log's header. It reports
// whether the log has been checkpointed already, and whether the file is from another moment than the log.
func (a *ages) load(main *mainFile, log *logFile) (consumed, apart bool) {
	if a.path == "" {
		return false, false
	}
	data, _ := os.ReadFile(a.path)
	a.size = int64(len(data))
	var head agesHead
	headed := a.parseSector(data, 0, &head)
	a.lost = headed && head.Lost
	if log.headed && log.age == 0 { // an earlier release has had the store since, and begun a log of its own
		a.lost = a.lost || (headed && head.Logged > 0)
		data, headed, a.corrected = nil, false, len(data) > 0
	}
	a.unsaved, a.unsure = make(map[int]bool), true
	for sector := 1; int64(len(a.pages)) < main.count; sector++ {
		values := make([]entry, agesPerSector)
		if !a.parseSector(data, sector, values) {
			values, a.unsaved[sector] = main.readAges(int64(len(a.pages))+1, agesPerSector), true
		}
		a.pages = append(a.pages, values...)
	}
	newest := a.newest()
	switch {
	case !headed && log.age > 0:
		a.now = log.age
	case !headed:
		a.now = newest + 1
	case log.age > head.Now:
		a.now, a.stray, apart = log.age, log.age, true
	case log.age < head.Now && log.synced > 0 && main.predates(log.age):
		a.now, apart = head.Now, true
	default:
		a.now, a.logged, a.unsure = head.Now, head.Logged, false
		consumed = log.headed && log.age < a.now
	}
	a.used = newest >= a.now || log.age == a.now
	return consumed, apart
}

func (a *ages) newest() (age uint32) {
	for _, e := range a.pages {
		if e.Age != anyAge {
			age = max(age, e.Age)
		}
	}
	return age
}

// next is above the age of every page, and of the log.
func (a *ages) next() uint32 { return max(a.now, a.newest()) + 1 }

func (a *ages) listed(page int64) entry {
	if page > int64(len(a.pages)) {
		return entry{Age: anyAge}
	}
	return a.pages[page-1]
}

// of is the age that a page should have.
func (a *ages) of(page int64) uint32 { return a.listed(page).Age }

func (a *ages) check(page int64, age uint32) error {
	if want := a.of(page); want != anyAge && want != age {
		return kv.Damaged(fmt.Errorf("page %d: %w", page, errOtherAge))
	}
	return nil
}

// renew notes that a page has been written, or may have been.
func (a *ages) renew(page int64, mark uint32) {
	a.set(page, entry{a.now, mark})
	a.used = a.unsaved != nil
}

func (a *ages) set(page int64, e entry) {
	if a.unsaved == nil {
		return
	}
	for int64(len(a.pages)) < page {
		a.pages = append(a.pages, make([]entry, agesPerSector)...)
	}
	a.pages[page-1] = e
	a.unsaved[int((page-1)/agesPerSector)+1] = true
}

// savePages comes after the main file's sync, and before the log is emptied.
func (a *ages) savePages(count int64) error {
	if len(a.unsaved) == 0 || a.path == "" {
		return nil
	}
	sectors := sectorsFor(count)
	if err := a.writeUnsaved(sectors); err != nil || a.file == nil {
		return err
	}
	a.size = max(int64(sectors+1)*sectorSize, a.least)
	if err := errors.Join(a.file.Truncate(a.size), a.file.Sync()); err != nil {
		return err
	}
	clear(a.unsaved)
	a.corrected = false
	return nil
}

func sectorsFor(pages int64) int { return int((pages + agesPerSector - 1) / agesPerSector) }

func (a *ages) writeUnsaved(sectors int) error {
	for _, sector := range slices.Sorted(maps.Keys(a.unsaved)) {
		if sector > sectors {
			break
		}
		if err := a.writeSector(sector, a.pages[(sector-1)*agesPerSector:][:agesPerSector]); err != nil {
			return err
		}
	}
	return nil
}

func (a *ages) writeHead() error {
	return a.writeSector(0, agesHead{Now: a.now, Logged: a.logged, Lost: a.lost})
}

// noteLogged comes between a commit's sync and its confirmation. Only a length that is on disk tells a confirmed commit
// with a bad sector from one that a power cut has torn. If this fails the commit stands, since an earlier length is no lie.
func (a *ages) noteLogged(size int64) {
	if a.path == "" {
		return
	}
	a.logged = size
	if a.writeHead() == nil {
		a.file.Sync()
	}
}

// noteRepaired may fail, and then the next start repairs once more.
func (a *ages) noteRepaired() {
	if a.lost {
		a.lost = false
		a.noteLogged(a.logged)
	}
}

// noteTrim comes before the log is cut to a size.
func (a *ages) noteTrim(size int64) error {
	if a.path == "" {
		return nil
	}
	if size == 0 && a.used {
		a.now, a.used, a.unsure = a.now+1, false, true
	}
	if size < a.logged {
		a.logged, a.unsure = size, true
	}
	if !a.unsure {
		return nil
	}
	err := a.writeHead()
	if err == nil {
		err = a.file.Sync()
	}
	a.unsure = err != nil
	return err
}

func (a *ages) close() error {
	if a.file == nil {
		return nil
	}
	return a.file.Close()
}

// forgetAges is for a main file that takes another's place.
func (db *DB) forgetAges() error {
	if db.AgesPath == "" {
		return nil
	}
	if err := db.Disk.Remove(db.AgesPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return db.Disk.SyncDir(db.dir())
}
