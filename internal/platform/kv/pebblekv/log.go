package pebblekv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/kv"
)

// A record of the log is one commit: the store's salt, a CRC-32C of the rest, the length of the writes, the
// commit's number, and the writes. Each write is a key and a value after their varint lengths, and an empty
// value is a deletion. The salt is random and never leaves the disk, so nothing inside a letter can pass
// for a record.
const (
	saltSize   = 16
	sumAt      = saltSize
	lengthAt   = sumAt + 4
	numberAt   = lengthAt + 8
	headerSize = numberAt + 8
)

var (
	logNames = [2]string{"commits-a", "commits-b"}
	// endName is a file with one empty record, which has the number of the last commit that was confirmed. Each
	// start writes it too, so it is behind the checkpoint only if a start was killed, or 2.0.0 has run since.
	endName    = "commits-end"
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errMissingCommits = errors.New("some of its commits are missing")
)

// A commitLog holds the commits since the last checkpoint, in two files that take turns. Each is
// overwritten from its start.
type commitLog struct {
	salt    []byte
	last    uint64 // the number of the last commit
	files   [2]logFile
	current int
	end     logFile
}

// open must wait for a checkpoint of all that the files hold.
func (l *commitLog) open(disk vfs.FS, dir string) error {
	for i, name := range logNames {
		if err := l.files[i].open(disk, disk.PathJoin(dir, name)); err != nil {
			return err
		}
	}
	if err := l.end.open(disk, disk.PathJoin(dir, endName)); err != nil {
		return err
	}
	if err := SyncDir(disk, dir); err != nil {
		return err
	}
	return l.markEnd()
}

func (l *commitLog) close() {
	for i := range l.files {
		l.files[i].close()
	}
	l.end.close()
}

// logged is how much has been written since the last turn.
func (l *commitLog) logged() int64 { return l.files[l.current].offset }

// turn must wait for a checkpoint of what the other file holds.
func (l *commitLog) turn() {
	l.current = 1 - l.current
	l.files[l.current].offset = 0
}

// append syncs twice. A last record that does not read back may be torn or damaged, and only a note
// that was made after its sync can tell which.
func (l *commitLog) append(writes []kv.Write) error {
	l.last++
	if err := l.write(&l.files[l.current], writes); err != nil {
		return err
	}
	return l.markEnd()
}

func (l *commitLog) markEnd() error {
	l.end.offset = 0
	return l.write(&l.end, nil)
}

// readEnd returns the number of the last commit that was confirmed, or zero if the file does not say.
func (l *commitLog) readEnd(disk vfs.FS, dir string) (uint64, error) {
	data, err := readFile(disk, disk.PathJoin(dir, endName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if records := (&commitLog{salt: l.salt}).appendSound(nil, data); len(records) > 0 {
		return records[0].number, nil
	}
	return 0, nil
}

// showsItsEnd reports whether the files have the place where a further commit would start, and none starts there.
// That is after the newest record or, if there is none since l.last, at the start of either file.
func (l *commitLog) showsItsEnd(files [2][]byte) bool {
	places, newest := files[:], l.last
	for _, r := range l.appendSound(l.appendSound(nil, files[0]), files[1]) {
		if r.number > newest {
			places, newest = [][]byte{r.next}, r.number
		}
	}
	return !slices.ContainsFunc(places, func(place []byte) bool {
		return len(place) < headerSize || bytes.HasPrefix(place, l.salt) && binary.BigEndian.Uint64(place[numberAt:]) > newest
	})
}

func (l *commitLog) write(to *logFile, writes []kv.Write) error {
	most := headerSize
	for _, w := range writes {
		most += len(w.Key) + len(w.Value) + 2*binary.MaxVarintLen32
	}
	return to.append(most, func(record []byte) []byte {
		record = append(record, l.salt...)[:headerSize]
		for _, w := range writes {
			record = append(binary.AppendUvarint(record, uint64(len(w.Key))), w.Key...)
			record = append(binary.AppendUvarint(record, uint64(len(w.Value))), w.Value...)
		}
		binary.BigEndian.PutUint64(record[lengthAt:], uint64(len(record)-headerSize))
		binary.BigEndian.PutUint64(record[numberAt:], l.last)
		binary.BigEndian.PutUint32(record[sumAt:], crc32.Checksum(record[lengthAt:], castagnoli))
		return record
	})
}

type record struct {
	number uint64
	writes []byte
	next   []byte // its file, from the block after it
}

// replay applies the commits after l.last. Each was synced before the next was written, so only the
// very last can be torn: any other that is missing is damage, to the log or to Pebble's manifest.
// A missing end leaves a store that is merely old, which the end file shows and the protocol repairs.
func (l *commitLog) replay(disk vfs.FS, dir string, apply func(kv.Write)) error {
	var records []record
	for _, name := range logNames {
		data, err := readFile(disk, disk.PathJoin(dir, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		records = l.appendSound(records, data)
	}
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(a.number, b.number) })
	for _, r := range records {
		l.last++
		if r.number != l.last {
			return errMissingCommits
		}
		for rest := r.writes; len(rest) > 0; {
			key, value := cutField(&rest), cutField(&rest)
			if key == nil {
				return errors.New("a commit does not parse")
			}
			apply(kv.Write{Key: key, Value: value})
		}
	}
	return nil
}

// appendSound finds the records after l.last wherever they lie, and so sees past damage.
func (l *commitLog) appendSound(records []record, data []byte) []record {
	for at := bytes.Index(data, l.salt); at >= 0 && len(data)-at >= headerSize; at = bytes.Index(data, l.salt) {
		data = data[at:]
		length, number := binary.BigEndian.Uint64(data[lengthAt:]), binary.BigEndian.Uint64(data[numberAt:])
		end := headerSize + min(length, uint64(len(data)-headerSize))
		if crc32.Checksum(data[lengthAt:end], castagnoli) != binary.BigEndian.Uint32(data[sumAt:]) {
			end = 1
		} else if number > l.last {
			records = append(records, record{number, data[headerSize:end], data[min(roundUp(int64(end), blockSize), int64(len(data))):]})
		}
		data = data[end:]
	}
	return records
}

// cutField returns nil for an empty field, or one that is cut short.
func cutField(data *[]byte) (field []byte) {
	length, n := binary.Uvarint(*data)
	if n <= 0 || length > uint64(len(*data)-n) {
		*data = nil
		return nil
	}
	end := n + int(length)
	if length > 0 {
		field = (*data)[n:end:end]
	}
	*data = (*data)[end:]
	return field
}
