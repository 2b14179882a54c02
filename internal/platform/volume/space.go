package volume

import (
	"bytes"
	"errors"
	"slices"
	"sort"
	"syscall"
)

const (
	chunkSize = 16 << 10
	// So many free chunks stay at the volume's end, so that it does not shrink and grow at every commit.
	slack = 64
	// Room makes sure of at least half as many chunks, which is more than one commit of a device takes.
	lookAhead = 2048
	// Room leaves out so many, since its callers count in bytes and each file that they change takes whole chunks.
	rounding = 4

	errFull = syscall.ENOSPC
)

var zeros [chunkSize]byte

func chunksFor(size int64) int { return int((size + chunkSize - 1) / chunkSize) }

// eachPart calls use with each part of p that lies in one of a file's chunks, and its place on the medium.
func eachPart(chunks []int, p []byte, at int64, use func(part []byte, place int64) error) error {
	for len(p) > 0 {
		within := at % chunkSize
		part := p[:min(int64(len(p)), chunkSize-within)]
		if err := use(part, int64(chunks[at/chunkSize])*chunkSize+within); err != nil {
			return err
		}
		p, at = p[len(part):], at+int64(len(part))
	}
	return nil
}

// space says what each chunk is used for.
type space struct {
	held    []int32 // by chunk: how many of its first bytes a file has, or has had since the last commit
	free    []int   // the lowest first
	dropped int     // how many the next commit will free
}

// takeStock is for a moment at which the table is on disk. It returns what was held until now.
func (v *Volume) takeStock() (before []int32) {
	before = v.space.held
	held := make([]int32, len(before))
	hold := func(chunks []int, size int64) {
		for i, chunk := range chunks {
			if chunk >= len(held) { // the medium has lost its end, which costs only the files there
				held = append(held, make([]int32, chunk+1-len(held))...)
			}
			held[chunk] = int32(min(size-int64(i)*chunkSize, chunkSize))
		}
	}
	hold([]int{0, 1}, headCount*chunkSize)
	for _, chunks := range v.stored.copies {
		hold(chunks, v.stored.size)
	}
	v.root.walk(func(n *node) { hold(n.chunks, n.size) })
	for n := range v.nameless {
		hold(n.chunks, n.size)
	}
	v.space = space{held: held}
	for chunk, size := range held {
		if size == 0 {
			v.space.free = append(v.space.free, chunk)
		}
	}
	return before
}

// release frees and zeroes what a commit has left out, and gives the volume's unused end back.
func (v *Volume) release() error {
	before, s := v.takeStock(), &v.space
	end := len(s.held)
	for s.held[end-1] == 0 {
		end--
	}
	if keep := end + v.reserve() + slack; len(s.held) > keep+slack {
		if err := v.medium.Truncate(int64(keep) * chunkSize); err != nil {
			return err
		}
		s.held, s.free, v.written = s.held[:keep], s.free[:len(s.free)-(len(s.held)-keep)], true
	}
	for chunk, now := range s.held {
		if gone := before[chunk] - now; gone > 0 {
			if err := v.write(zeros[:gone], int64(chunk)*chunkSize+int64(now)); err != nil {
				return err
			}
		}
	}
	return v.flush()
}

// reserve is how many free chunks no file may take, so that the table can be written, and can grow by a chunk.
func (v *Volume) reserve() int { return len(v.stored.copies) * (chunksFor(v.stored.size) + 2) }

// haveFree grows the volume until so many chunks are free.
func (v *Volume) haveFree(count int) error {
	s := &v.space
	lacking := count - len(s.free)
	if lacking <= 0 || v.failure != nil {
		return v.failure
	}
	if err := v.medium.Truncate(int64(len(s.held)+lacking) * chunkSize); err != nil {
		v.granted = 0
		return err
	}
	for range lacking {
		s.free, s.held = append(s.free, len(s.held)), append(s.held, 0)
	}
	return nil
}

// take returns so many chunks for a file, or none.
func (v *Volume) take(count int) ([]int, error) {
	if count == 0 {
		return nil, nil
	}
	err := v.haveFree(count + v.reserve())
	if errors.Is(err, errFull) && v.space.dropped > 0 {
		if err = v.commit(); err == nil {
			err = v.haveFree(count + v.reserve())
		}
	}
	if err != nil {
		return nil, err
	}
	taken := slices.Clone(v.space.free[:count])
	v.space.free = v.space.free[count:]
	return taken, nil
}

// Room says how many more bytes the files can certainly have, and whether the medium has refused more. It finds that out
// by growing for a moment, since a browser overstates its quota.
func (v *Volume) Room() (bytes int64, limited bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	size := len(v.space.held)
	ahead := v.granted - size
	if ahead < lookAhead/2 {
		refuses := func(more int) bool { return v.medium.Truncate(int64(size+more)*chunkSize) != nil }
		if ahead = lookAhead; refuses(ahead) {
			ahead = sort.Search(lookAhead-1, func(more int) bool { return refuses(more + 1) })
		}
		v.medium.Truncate(int64(size) * chunkSize) // if this fails, the rest is free at the next mount
		if limited = ahead < lookAhead; !limited { // a limit is not kept, since the user may make room at any time
			v.granted = size + ahead
		}
	}
	return int64(max(ahead+len(v.space.free)+v.space.dropped-v.reserve()-rounding, 0)) * chunkSize, limited
}

// Scrub zeroes what a crash has left outside the files. It calls pause after each chunk that it reads,
// and the volume can be used meanwhile.
func (v *Volume) Scrub(pause func()) error {
	buffer := make([]byte, chunkSize)
	for chunk := 0; ; chunk++ {
		next, err := v.scrubFrom(chunk, buffer)
		if err != nil {
			return err
		} else if next < 0 {
			return v.Sync()
		}
		chunk = next
		pause()
	}
}

// scrubFrom scrubs the first chunk from there on that is not full, and returns its number, or -1 at the end.
func (v *Volume) scrubFrom(chunk int, buffer []byte) (int, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for ; chunk < len(v.space.held); chunk++ {
		if held := v.space.held[chunk]; held < chunkSize {
			rest, place := buffer[held:], int64(chunk)*chunkSize+int64(held)
			err := v.read(rest, place)
			if err == nil && !bytes.Equal(rest, zeros[held:]) {
				err = v.write(zeros[held:], place)
			}
			return chunk, err
		}
	}
	return -1, nil
}
