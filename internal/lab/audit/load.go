//go:build linux

package main

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// marker is in the clear in every body, and must be on no relay's disk.
const marker = "Zq7-for-the-recipient-alone"

// dice gives the same throws on every machine, and after every restart.
func dice(seed uint64, topic ...any) *rand.ChaCha8 {
	return rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed, topic)))
}

type message struct {
	due  time.Duration
	to   string
	size int
}

// messages draws what a device sends: bursts, mostly to a few favourites.
func (s *scenario) messages(seed uint64, from device) (all []message) {
	weights := map[string]float64{hub: 8, staff: 1, courier: 1}
	var total float64
	var peers []string
	for _, d := range s.devices() {
		total += weights[d.role]
		if d == from || d.role == courier || from.role == courier && d.role != sleeper {
			continue
		}
		peers = append(peers, slices.Repeat([]string{d.name}, max(1, int(weights[d.role])))...)
	}
	if from.role == sleeper {
		return nil
	}
	r := rand.New(dice(seed, "messages", from.name))
	r.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	favourite := rand.NewZipf(r, 1.2, 2, uint64(len(peers)-1))
	const meanBurst = 3
	gap := meanBurst * total / weights[from.role] / s.Rate
	for at := r.ExpFloat64() * gap; at < s.Load; at += r.ExpFloat64() * gap {
		to := peers[favourite.Uint64()]
		for range 1 + r.IntN(2*meanBurst-1) {
			all = append(all, message{seconds(at), to, drawSize(r)})
		}
	}
	return all
}

func drawSize(r *rand.Rand) int {
	switch n := r.IntN(1000); {
	case n < 2: // more than one conversation
		return 256<<10 + r.IntN(256<<10)
	case n < 40:
		return 4<<10 + r.IntN(28<<10)
	case n < 80: // either side of one letter
		return 4<<10 - 64 + r.IntN(128)
	}
	return 64 + r.IntN(300)
}

// body is text or binary in turn, and unlike any other.
func body(seed uint64, from string, seq, size int) []byte {
	filler := make([]byte, size)
	dice(seed, "body", from, seq).Read(filler)
	if seq%2 == 0 {
		filler = hex.AppendEncode(nil, filler)
	}
	return append(fmt.Appendf(nil, "%s %s %d\n", marker, from, seq), filler...)[:size]
}

// An outage is a time for which a process is killed or paused, or from which it is destroyed.
type outage struct {
	from, until time.Duration
	how         string
}

const never = 1000 * time.Hour

func (s *scenario) deviceOutages(seed uint64, d device) (all []outage) {
	r := rand.New(dice(seed, "outages", d.name))
	switch d.role {
	case sleeper:
		return []outage{{-never, seconds(s.Load), "kill"}}
	case courier:
		all = []outage{{seconds(s.Load * (0.1 + 0.9*r.Float64())), never, "destroy"}}
	}
	for at := r.Float64() * min(60, s.Load); at < s.Load; at += 5 + r.ExpFloat64()*60 {
		all = append(all, outage{seconds(at), seconds(at + 0.2 + 4*r.Float64()), []string{"kill", "kill", "pause"}[r.IntN(3)]})
	}
	return all
}

func (s *scenario) relayOutages(name string) (all []outage) {
	for _, st := range s.Steps {
		switch {
		case st.Relay != name:
		case st.Do == "destroy":
			all = slices.Insert(all, 0, outage{seconds(st.At), never, st.Do})
		case st.Do == "kill" || st.Do == "pause":
			all = append(all, outage{seconds(st.At), seconds(st.At + st.For), st.Do})
		}
	}
	return all
}
