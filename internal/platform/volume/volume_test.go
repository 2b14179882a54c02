package volume

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func mount(t *testing.T, m Medium) *Volume {
	t.Helper()
	v, err := Mount(m)
	must(t, err)
	return v
}

func put(v *Volume, name string, data []byte) error {
	return withFile(v, name, func(f *File) error { return f.Write(data, 0) })
}

var secret = bytes.Repeat([]byte("secret"), 10_000)

func TestWhatIsDeletedLeavesTheDisk(t *testing.T) {
	for name, drop := range map[string]func(*Volume) error{
		"removed":   func(v *Volume) error { return v.Remove("/a", false) },
		"replaced":  func(v *Volume) error { return v.Rename("/b", "/a") },
		"truncated": func(v *Volume) error { return withFile(v, "/a", func(f *File) error { return f.Truncate(3) }) },
		"removed while open": func(v *Volume) error {
			return withFile(v, "/a", func(*File) error { return errors.Join(v.Remove("/a", false), v.Sync()) })
		},
	} {
		m := new(shakyMedium)
		v := mount(t, m)
		must(t, errors.Join(put(v, "/a", secret), put(v, "/b", []byte("b")), v.Sync(), drop(v), v.Sync()))
		if bytes.Contains(m.flushed, secret[:6]) {
			t.Errorf("a file that was %s is still there", name)
		}
	}
}

func TestAScrubClearsWhatAKillLeftBehind(t *testing.T) {
	m := new(shakyMedium)
	v := mount(t, m)
	must(t, errors.Join(put(v, "/a", []byte("a")), v.Sync(), withFile(v, "/a", func(f *File) error { return f.Write(secret, 1) })))
	v = mount(t, m)
	if !bytes.Contains(m.flushed, secret[:6]) {
		t.Fatal("the kill left nothing")
	}
	size := 0
	must(t, v.Scrub(func() { // a file grows into the chunks that are being scrubbed
		if size < 5*chunkSize {
			size += chunkSize + 1
			must(t, put(v, "/b", bytes.Repeat([]byte("b"), size)))
		}
	}))
	found := contents(t, v)
	if bytes.Contains(m.flushed, secret[:6]) || string(found["/a"]) != "a" || bytes.Count(found["/b"], []byte("b")) != size {
		t.Error("the scrub has left too much, or too little")
	}
}

func TestAFullVolumeRefusesWholeWritesAndCanAlwaysDelete(t *testing.T) {
	name := func(i int) string { return fmt.Sprint("/", i, strings.Repeat("n", 200)) } // so the table grows too
	for quota := int64(70); quota < 200; quota += 3 {
		m := &shakyMedium{quota: quota * chunkSize}
		v, count := mount(t, m), 0
		for ; put(v, name(count), []byte("x")) == nil && v.Sync() == nil; count++ {
		}
		if err := put(v, name(0), secret); !errors.Is(err, syscall.ENOSPC) || string(contents(t, v)[name(0)]) != "x" {
			t.Fatalf("a write that does not fit: %v", err)
		}
		must(t, errors.Join(v.Remove(name(count), false), v.Remove(name(0), false), v.Sync()))
		for i := 1; i < 10; i++ {
			must(t, v.Remove(name(i), false))
		}
		must(t, errors.Join(put(v, "/new", secret), v.Sync()))
	}
}

func TestTheRoomThatIsPromisedIsThere(t *testing.T) {
	m := new(shakyMedium)
	v := mount(t, m)
	for i, quota := range []int64{20, 300, 301, 1000} {
		m.quota = quota * chunkSize
		room, limited := v.Room()
		if unused := m.quota - int64(len(m.data)); !limited || room < unused-int64(v.reserve()+rounding)*chunkSize {
			t.Fatalf("with %d bytes left, the room is %d, and limited is %v", unused, room, limited)
		}
		must(t, errors.Join(put(v, fmt.Sprint(i), make([]byte, room)), v.Sync()))
	}
	m.quota = 0
	size := len(m.data)
	if _, limited := v.Room(); limited || len(m.data) != size {
		t.Errorf("with no quota, limited is %v, and the volume has grown by %d", limited, len(m.data)-size)
	}
}

func TestTheBrowserGetsItsRoomBack(t *testing.T) {
	m := new(shakyMedium)
	v := mount(t, m)
	must(t, errors.Join(put(v, "/big", make([]byte, 1000*chunkSize)), v.Sync(), v.Remove("/big", false), v.Sync()))
	must(t, errors.Join(put(v, "/small", secret), v.Sync()))
	if len(m.flushed) > 3*slack*chunkSize {
		t.Errorf("the volume still has %d bytes", len(m.flushed))
	}
}

func TestDamageIsSurvivedOrReportedAndNeverLeadsBack(t *testing.T) {
	m := new(shakyMedium)
	v := mount(t, m)
	must(t, errors.Join(put(v, "/old", []byte("old")), v.Sync(), put(v, "/new", []byte("new")), v.Sync()))
	tables := []int{v.stored.copies[0][0], v.stored.copies[1][0]}
	for _, c := range []struct {
		chunks []int
		want   error
	}{{[]int{0}, nil}, {[]int{1}, nil}, {[]int{0, tables[0]}, nil}, {tables[1:], nil}, {[]int{0, 1}, ErrDamaged}, {tables, ErrDamaged}} {
		damaged := &shakyMedium{data: slices.Clone(m.flushed)}
		for _, chunk := range c.chunks {
			damaged.data[chunk*chunkSize+5] ^= 1
		}
		v, err := Mount(damaged)
		if err != c.want || err == nil && string(contents(t, v)["/new"]) != "new" || err != nil && len(damaged.pending) > 0 {
			t.Errorf("with the chunks %v damaged: %v", c.chunks, err)
		}
	}
}

func TestANewerVolumeIsLeftAlone(t *testing.T) {
	m := &shakyMedium{data: (&head{format: format + 1}).bytes()}
	if _, err := Mount(m); err != ErrNewer || len(m.pending) > 0 {
		t.Errorf("got %v", err)
	}
}

func TestNothingIsConfirmedAfterAFailedFlush(t *testing.T) {
	m := new(shakyMedium)
	v := mount(t, m)
	must(t, errors.Join(put(v, "/a", []byte("a")), v.Sync(), put(v, "/a", []byte("b"))))
	m.flushErr = syscall.EIO
	first := v.Sync()
	m.flushErr = nil
	for _, err := range []error{first, v.Sync(), put(v, "/a", []byte("c"))} {
		if !errors.Is(err, ErrFailed) {
			t.Errorf("got %v", err)
		}
	}
}

func TestNamesBehaveAsOnAFileSystem(t *testing.T) {
	m := new(shakyMedium)
	v := mount(t, m)
	open := func(name string, flag int) error { _, err := v.Open(name, flag); return err }
	for i, step := range []struct{ got, want error }{
		{v.Mkdir("/d"), nil},
		{v.Mkdir("/d"), syscall.EEXIST},
		{v.Mkdir("/x/y"), syscall.ENOENT},
		{put(v, "/d/f", []byte("f")), nil},
		{put(v, "/d/f/g", nil), syscall.ENOTDIR},
		{put(v, "/d", nil), syscall.EISDIR},
		{put(v, strings.Repeat("n", longestName+1), nil), syscall.ENAMETOOLONG},
		{open("/d/f", os.O_CREATE|os.O_EXCL), syscall.EEXIST},
		{open("/d/g", os.O_RDWR), syscall.ENOENT},
		{v.Remove("/d", true), syscall.ENOTEMPTY},
		{v.Remove("/d", false), syscall.EISDIR},
		{v.Remove("/d/f", true), syscall.ENOTDIR},
		{v.Rename("/d", "/d/e"), syscall.EINVAL},
		{v.Rename("/d", "/e"), nil},
		{v.Rename("/e/f", "/e/../f"), nil},
		{v.Rename("/f", "/e"), syscall.EISDIR},
		{v.Sync(), nil},
	} {
		if step.got != step.want {
			t.Errorf("step %d: got %v, want %v", i, step.got, step.want)
		}
	}
	v = mount(t, m)
	if must(t, v.Remove("/e", true)); fmt.Sprintf("%s", contents(t, v)) != "map[/f:f]" {
		t.Errorf("the files are %s", contents(t, v))
	}
}

func TestARemovedFileCanBeReadWhileItIsOpen(t *testing.T) {
	v := mount(t, new(shakyMedium))
	must(t, withFile(v, "/a", func(f *File) error {
		must(t, errors.Join(f.Write(secret, 0), v.Remove("/a", false), v.Sync(), put(v, "/b", make([]byte, len(secret)))))
		read := make([]byte, len(secret)+1)
		n, err := f.Read(read, 0)
		if !bytes.Equal(read[:n], secret) {
			t.Error("it has changed")
		}
		return err
	}))
}
