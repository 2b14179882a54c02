//go:build linux

// Storebench measures a relay's store under a relay's pattern of writes. Each step is a process
// of its own, so that its memory and its start are measured alone.
//
//	storebench pebble|log DIR traffic RATE    letters that are deleted 3 ms after they are saved
//	storebench pebble|log DIR fill LETTERS    a backlog of 1.4 KB letters
//	storebench pebble|log DIR drain LETTERS   reads and deletes that backlog
package main

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"tideline.example/driftwood/internal/kv"
	"tideline.example/driftwood/internal/kv/logkv"
	"tideline.example/driftwood/internal/kv/pebblekv"
	"tideline.example/driftwood/internal/live"
)

const lettersAConv = 8

type bench struct {
	host  *live.Host
	store *kv.Store
	dir   string
	noise *rand.ChaCha8
}

func main() {
	if len(os.Args) != 5 {
		log.Fatal("usage: storebench pebble|log DIR traffic|fill|drain NUMBER")
	}
	b := &bench{host: live.New(live.Config{}), dir: os.Args[2], noise: rand.NewChaCha8([32]byte{})}
	n, err := strconv.Atoi(os.Args[4])
	check(err)
	began := time.Now()
	var backend kv.Backend
	if os.Args[1] == "log" {
		backend, err = logkv.Open(b.dir)
	} else {
		backend, err = pebblekv.Open(b.dir, pebblekv.Options{})
	}
	check(err)
	b.store = kv.New(b.host, backend)
	convs := 0
	b.host.Do(func() { b.store.Scan([]byte{'c'}, nil, func(_, _ []byte) bool { convs++; return true }) })
	fmt.Printf("%s %s %d: started in %.2fs with %d conversations; ", os.Args[1], os.Args[3], n, time.Since(began).Seconds(), convs)
	map[string]func(int){"traffic": b.traffic, "fill": b.fill, "drain": b.drain}[os.Args[3]](n)
	b.host.Close()
	check(b.store.Close())
	fmt.Printf("; peak RSS %d MB, written %d MB, on disk %d MB\n", usage().Maxrss>>10, usage().Oublock>>11, b.onDisk()>>20)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func usage() (u syscall.Rusage) {
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return u
}

func cpu() time.Duration {
	u := usage()
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func (b *bench) onDisk() (size int64) {
	filepath.Walk(b.dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return size
}

func key(table byte, conv int, suffix ...byte) []byte {
	id := sha256.Sum256(binary.AppendVarint(nil, int64(conv)))
	return slices.Concat([]byte{table}, id[:16], suffix)
}

func (b *bench) put(key []byte, size int) {
	value := make([]byte, size)
	b.noise.Read(value)
	b.store.Put(key, value)
}

func (b *bench) traffic(rate int) {
	const length, pairs = 10 * time.Second, 20_000
	var waits []time.Duration
	began, used := time.Now(), cpu()
	for i := range rate * int(length/time.Second) {
		time.Sleep(time.Duration(i)*time.Second/time.Duration(rate) - time.Since(began))
		conv, put := -1-i%pairs, time.Now()
		letter := key('l', conv, byte(i/pairs))
		b.host.Do(func() {
			b.put(letter, 350)
			b.put(key('c', conv), 90)
			if i%3 == 0 { // one owner of three pushes it
				b.store.Get(letter)
			}
			b.store.Sync(func() {
				waits = append(waits, time.Since(put))
				b.host.After(3*time.Millisecond, func() { b.store.Delete(letter); b.put(key('c', conv), 90) })
			})
		})
	}
	b.sync()
	slices.Sort(waits)
	fmt.Printf("p50 %v, p99 %v, CPU %v a letter", waits[len(waits)/2], waits[len(waits)*99/100], (cpu()-used)/time.Duration(len(waits)))
}

func (b *bench) sync() {
	done := make(chan struct{})
	b.host.Do(func() { b.store.Sync(func() { close(done) }) })
	<-done
}

func (b *bench) eachConv(letters int, step func(conv int)) {
	began, used := time.Now(), cpu()
	for conv := range letters / lettersAConv {
		b.host.Do(func() { step(conv) })
		if conv%64 == 0 {
			b.sync()
		}
	}
	b.sync()
	fmt.Printf("took %.1fs and %.1fs of CPU", time.Since(began).Seconds(), (cpu() - used).Seconds())
}

func (b *bench) fill(letters int) {
	b.eachConv(letters, func(conv int) {
		b.put(key('c', conv), 90)
		b.put(key('l', conv, 0), 200)
		for seq := range lettersAConv {
			b.put(key('l', conv, byte(seq+1)), 1400)
		}
	})
}

func (b *bench) drain(letters int) {
	full := b.onDisk()
	b.eachConv(letters, func(conv int) {
		for seq := range lettersAConv {
			letter := key('l', conv, byte(seq+1))
			if b.store.Get(letter) == nil {
				log.Fatal("a letter is missing")
			}
			b.store.Delete(letter)
		}
		b.put(key('c', conv), 90)
	})
	began := time.Now()
	for b.onDisk() > full/10+192<<20 && time.Since(began) < time.Minute {
		time.Sleep(time.Second / 4)
	}
	fmt.Printf(", then waited %.1fs for space", time.Since(began).Seconds())
}
