//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"time"
)

// A user works one device through its local API, and writes down all that it says.
type user struct {
	*process
	api    *api
	device device
}

func (m *machine) playDevice(ctx context.Context, d device) {
	u := &user{device: d, api: newAPI(m.path(d.name, "local", "api.sock")),
		process: &process{machine: m, name: d.name, line: "driftwood run --dir " + d.name, outages: m.deviceOutages(m.Seed, d)}}
	var answeredUpTo, readUpTo int
	for _, r := range m.earlier {
		if r.Who == d.name && r.Kind == answered {
			answeredUpTo = r.Seq
		} else if r.Who == d.name && r.Kind == received {
			readUpTo = r.Pos
		}
	}
	alive, kill := context.WithCancel(ctx)
	defer kill()
	working, stop := context.WithDeadline(alive, m.end())
	defer stop()
	together(func() {
		defer kill()
		u.keep(alive)
	}, func() {
		defer kill()
		together(
			func() { u.send(working, answeredUpTo) },
			func() { u.read(working, readUpTo) },
			func() { u.followOutbox(working) },
			func() { u.watchStatus(working) })
		if alive.Err() == nil {
			last, cancel := context.WithTimeout(alive, time.Minute)
			defer cancel()
			u.report(d.name, u.listAll(last))
		}
	})
}

// send waits for each answer before the next call, so that send order is beyond doubt.
func (u *user) send(ctx context.Context, done int) {
	for i, m := range u.messages(u.Seed, u.device) {
		seq := i + 1
		if seq <= done {
			continue
		}
		if !sleep(ctx, time.Until(u.time(m.due))) {
			return
		}
		text := body(u.Seed, u.name, seq, m.size)
		call := fmt.Sprintf("send?to=%s&id=m%d&wait=queued", m.to, seq)
		u.note(record{Kind: sending, Who: u.name, Peer: m.to, Seq: seq, Sum: sum(text), Size: m.size})
		answer, ok := u.insist(ctx, call, text)
		if !ok {
			return
		}
		after, _ := u.api.one(ctx, "status", nil) // the send was decided under no later roster than this
		u.note(record{Kind: answered, Who: u.name, Seq: seq, ID: answer.ID, Pos: answer.Pos, Code: answer.Code, Text: answer.Error, Version: after.Version})
		if seq%16 == 0 && answer.Code == "" {
			if again, ok := u.insist(ctx, call, text); ok {
				u.note(record{Kind: repeated, Who: u.name, Seq: seq, ID: again.ID, Pos: again.Pos, Code: again.Code})
			}
			if other, ok := u.insist(ctx, call, append(text, '!')); ok {
				u.note(record{Kind: misused, Who: u.name, Seq: seq, Code: other.Code})
			}
		}
	}
}

// insist repeats a send until the daemon is there to answer it. It takes a failure for no answer only
// if the kernel agrees that the disk was full.
func (u *user) insist(ctx context.Context, call string, text []byte) (line, bool) {
	for {
		answer, err := u.api.one(ctx, call, text)
		if (answer.Code == "unwritten" || answer.Code == "failed") && u.diskWasFull() {
			u.note(record{Kind: noRoom, Who: u.name, Text: answer.Error})
		} else if err == nil && answer.Code != "stopped" {
			return answer, true
		}
		if !sleep(ctx, 100*time.Millisecond) {
			return line{}, false
		}
	}
}

func (u *user) noteIncoming(kind string, l line) {
	u.note(record{Kind: kind, Who: u.name, Peer: l.From, Pos: l.Pos, ID: l.ID, Sum: sum(append(l.Binary, l.Body...))})
}

// read follows the inbox as the manual tells a program to. A broken stream is a killed daemon.
func (u *user) read(ctx context.Context, pos int) {
	for sleep(ctx, 100*time.Millisecond) {
		u.api.each(ctx, fmt.Sprint("inbox?follow&after=", pos), func(l line) {
			u.noteIncoming(received, l)
			pos = l.Pos
		})
	}
}

// followOutbox lists the outbox as soon as a daemon answers, before its relays can mend what it forgot.
func (u *user) followOutbox(ctx context.Context) {
	for sleep(ctx, 10*time.Millisecond) {
		u.api.each(ctx, "outbox", func(l line) { u.note(record{Kind: relisted, Who: u.name, ID: l.ID, State: l.State}) })
		u.api.each(ctx, "events?max_body=1", func(l line) {
			if o := l.Outgoing; o != nil && o.State != "queued" {
				u.note(record{Kind: progress, Who: u.name, ID: o.ID, State: o.State, Relays: o.Relays})
			}
		})
	}
}

// watchStatus also keeps every roster that the device has held, and now and then hands a bad one back.
func (u *user) watchStatus(ctx context.Context) {
	first, err := os.ReadFile(u.path(rosterFile(1)))
	u.report(u.name, err)
	held, version := [][]byte{first}, uint64(0)
	r := rand.New(dice(u.Seed, "rosters", u.name))
	for sleep(ctx, 500*time.Millisecond) {
		table := u.socketTable()
		began := time.Now().UTC()
		s, err := u.api.one(ctx, "status", nil)
		if err != nil || s.Error != "" {
			continue
		}
		u.note(record{Kind: status, Who: u.name, Began: began, Version: s.Version, Cell: s.Cell, CanSend: s.CanSend,
			Relays: s.Connected, Sockets: u.sockets(table), Pos: s.InboxPos, Seq: s.OutboxPos})
		if s.Version != version {
			if data, err := u.api.raw(ctx, "roster", nil); err == nil && !bytes.Equal(data, held[len(held)-1]) {
				held, version = append(held, data), s.Version
				u.note(record{Kind: exported, Who: u.name, Sum: sum(data)})
			}
		}
		if len(held) > 1 && r.IntN(10) == 0 {
			what, bad := "old", held[r.IntN(len(held)-1)]
			if r.IntN(2) == 0 {
				what, bad = "altered", bytes.Replace(held[len(held)-1], []byte("\nversion "), []byte("\nversion 9"), 1)
			}
			if answer, err := u.api.one(ctx, "roster", bad); err == nil {
				u.note(record{Kind: offered, Who: u.name, Text: what, Code: answer.Code})
			}
		}
	}
}

// listAll reads both boxes once more from the beginning.
func (u *user) listAll(ctx context.Context) error {
	gaps := 0
	for call, use := range map[string]func(line){
		"inbox":  func(l line) { u.noteIncoming(finalInbox, l) },
		"outbox": func(l line) { u.note(record{Kind: finalOutbox, Who: u.name, ID: l.ID, State: l.State}) },
		"gaps":   func(line) { gaps++ },
	} {
		if err := u.api.each(ctx, call, use); err != nil {
			return err
		}
	}
	s, err := u.api.one(ctx, "status", nil)
	if err == nil {
		u.note(record{Kind: finished, Who: u.name, Version: s.Version, Size: gaps})
	}
	return err
}
