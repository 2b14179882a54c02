package roster_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

var update = flag.Bool("update", false, "write testdata/vectors again")

// A maker writes vectors. Each states its result here; none is taken from the verifier.
type maker struct {
	*network
	t    *testing.T
	held *roster.Bundle // version 48, in held.roster
	vectors
}

func writeVectors(t *testing.T) {
	m := &maker{network: newNetwork(1, 2), t: t, vectors: vectors{Format: 1}}
	m.held = m.sign(48)
	m.accepted("held.roster", m.held.Bytes(), m.held)
	m.Cases[0].Held = ""
	m.rosters()
	m.spellings()
	m.successions()
	m.transfers()
	for _, n := range []int{1, 3, 20} {
		p := placement{Cells: cellNames(n), Homes: map[string]string{}}
		for _, name := range []string{"a", "amina", "bilal", "d0", "d1", "d39999", "team-7.north", strings.Repeat("z", 64)} {
			p.Homes[name] = p.Cells[withCells(p.Cells...).Home(name)]
		}
		m.Placement = append(m.Placement, p)
	}
	m.write("cases.json", append(must(json.MarshalIndent(m.vectors, "", " ")), '\n'))
}

func (m *maker) write(name string, data []byte) {
	if err := os.WriteFile(filepath.Join(vectorDir, name), data, 0o644); err != nil {
		m.t.Fatal(err)
	}
}

func (m *maker) add(name string, data []byte, result, why string) *vector {
	if filepath.Ext(name) == "" {
		name += ".roster"
	}
	m.write(name, data)
	m.Cases = append(m.Cases, vector{Offered: name, Held: "held.roster", Result: result, Why: why})
	return &m.Cases[len(m.Cases)-1]
}

func (m *maker) accepted(name string, data []byte, want *roster.Bundle) *vector {
	v := m.add(name, data, "accepted", "")
	v.Rank, v.Sum = want.Rank(), fmt.Sprintf("%x", want.Sum())
	return v
}

func (m *maker) refused(name string, data []byte, why string) *vector {
	return m.add(name, data, "refused", why)
}

// edited returns version 49 with a change to its text, signed by the true root.
func (m *maker) edited(pattern, with string) *roster.Note {
	r := m.draft(49)
	note := r.Draft(m.Head())
	note.Text = replaceFirst(note.Text, pattern, with)
	note.SignAsRoot(m.Root)
	return note
}

func replaceFirst(text []byte, pattern, with string) []byte {
	re := regexp.MustCompile("(?m)" + pattern)
	at := re.FindSubmatchIndex(text)
	return slices.Concat(text[:at[0]], re.Expand(nil, []byte(with), text, at), text[at[1]:])
}

func (m *maker) rosters() {
	next := m.sign(49)
	m.accepted("next", next.Bytes(), next)
	m.add("same", m.held.Bytes(), "held", "")
	m.add("rollback", m.sign(47).Bytes(), "stale", "version 47")
	last := m.sign(roster.Window - 1)
	m.accepted("window-last", last.Bytes(), last)

	r := m.draft(48)
	r.Mirrors = nil
	m.add("roster-fork", m.Sign(r).Bytes(), "fork", "version 48")
	r = m.draft(49)
	r.Issued, r.Expires = time.Unix(1e9, 0), time.Unix(1e9+1, 0)
	m.accepted("expired-long-ago", m.Sign(r).Bytes(), m.Sign(r))
	r = m.draft(49)
	r.Cells[1].Added = r.Issued
	spare, _ := rostertest.NewRelay(m.rand, "c01-d")
	spare.Addresses = append(spare.Addresses, "[2001:db8::1]:443", "192.0.2.1:443")
	rostertest.Burn(&r, 49, 0, 1, spare)
	r.ClockEpoch, r.RetiredEnrollers = 3, []roster.Key{m.key()}
	m.accepted("every-field", m.Sign(r).Bytes(), m.Sign(r))

	optional := m.edited(`^cell `, "colour blue\ncell ")
	v := m.accepted("unknown-line", optional.Bytes(), next)
	v.Sum = fmt.Sprintf("%x", sha256.Sum256(optional.Text))
	padded := m.edited(`^`, "")
	padded.SignAsSuccessor(rostertest.NewKey(m.rand))
	padded.Signatures = slices.Insert(padded.Signatures, 0, roster.Signature{Name: "root"})
	m.accepted("extra-signatures", padded.Bytes(), next)
	padded.Signatures = append(padded.Signatures, slices.Repeat(padded.Signatures[:1], 30)...)
	m.refused("too-many-signatures", padded.Bytes(), "more than 32")

	m.refused("wrong-key", rostertest.Forge(m.Records, m.draft(49), rostertest.NewKey(m.rand)), "not signed")
	m.refused("signed-by-successor", rostertest.Forge(m.Records, m.draft(49), m.Successors[0]), "not signed")
	m.refused("tampered", bytes.Replace(next.Bytes(), []byte("c01-a.test"), []byte("evil.test"), 1), "not signed")
	m.refused("truncated", next.Bytes()[:len(next.Bytes())-20], "cut short")
	m.refused("two-rosters", slices.Concat(m.held.Bytes(), next.Bytes()), "more than one roster")
	m.refused("other-network", newNetwork(2, 1).sign(49).Bytes(), "another network")
	m.refused("first-without-roster", m.Head().Bytes(), "no roster").Held = ""
	m.refused("first-unsigned", replaceFirst(next.Bytes(), `^max-life .*`, "max-life 5"), "not signed by the root").Held = ""

	identity := roster.Key{1}
	for _, c := range []struct{ name, pattern, with, why string }{
		{"window-past", `^version .*`, "version 1000000000", "outside this root's range"},
		{"version-overflow", `^version .*`, "version 18446744073709551665", "not valid"},
		{"version-leading-zero", `^version `, "version 0", "one valid form"},
		{"version-twice", `^version .*`, "version 49\nversion 50", "repeated"},
		{"wrong-network-name", `^network .*`, "network other", "for the network"},
		{"no-expiry", `^expires .*\n`, "", "missing"},
		{"life-too-long", `^expires 2030`, "expires 2100", "may be valid for"},
		{"life-negative", `^expires 2030`, "expires 2029", "may be valid for"},
		{"time-with-offset", `^(issued .*)Z`, "${1}+00:00", "not valid"},
		{"time-with-fraction", `^(issued .*)Z`, "${1}.0Z", "one valid form"},
		{"required-line", `^cell `, "!colour blue\ncell ", "upgrade"},
		{"format-2", `^driftwood-roster 1`, "driftwood-roster 2", "upgrade"},
		{"not-ascii", `^cell `, "colour bl\u00e5\ncell ", "ASCII"},
		{"two-relays", `^relay c01-b.*\n`, "", "not valid"},
		{"same-relay-key", `^(relay c01-a,)(\w+)(,.*\nrelay c01-b,)\w+`, "${1}${2}${3}${2}", "same key"},
		{"relay-name-path", `^relay c01-a`, "relay ../a", "not a valid name"},
		{"relay-identity-key", `^(relay c01-a,)\w+`, "${1}" + identity.String(), "small order"},
		{"mirror-file", `^mirror .*`, "mirror file:///roster", "not an http"},
	} {
		m.refused(c.name, m.edited(c.pattern, c.with).Bytes(), c.why)
	}
}

// spellings are one roster, as mail programs and editors leave it.
func (m *maker) spellings() {
	next := m.sign(49)
	text := string(next.Bytes())
	crlf := strings.ReplaceAll(text, "\n", "\r\n")
	for _, c := range []struct{ name, text string }{
		{"saved-crlf-bom", "\ufeff" + crlf},
		{"saved-utf16", must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(crlf))},
		{"saved-windows-1252", must(charmap.Windows1252.NewEncoder().String(crlf))},
		{"mail-quoted", "On Monday, operations wrote:\n> " + strings.ReplaceAll(text, "\n", " \n> ") + "\n-- \nSent from a phone\n"},
		{"mail-rewrapped", strings.NewReplacer(" ", "\n\n", "\n", "\u00a0 ").Replace(text)},
	} {
		m.accepted(c.name, []byte(c.text), next)
	}
}

// record returns record 1 with a change to its text, signed by its root and the given keys.
func (m *maker) record(pattern, with string, signers ...ed25519.PrivateKey) *roster.Note {
	next := *m.Authority
	next.Succeed()
	note := next.Head().Draft()
	note.Text = replaceFirst(note.Text, pattern, with)
	note.SignAsRoot(next.Root)
	for _, key := range signers {
		note.SignAsSuccessor(key)
	}
	return note
}

func (m *maker) successions() {
	heirs := m.fork()
	heirs.Succeed()
	first := heirs.sign(roster.Window + 1)
	m.accepted("succession", first.Bytes(), first)
	m.accepted("succession-beats-window-last", first.Bytes(), first).Held = "window-last.roster"
	m.accepted("record-alone", heirs.Head().Bytes(), m.held).Rank = roster.Window
	m.accepted("record-with-old-roots-roster", slices.Concat(heirs.Head().Bytes(), m.edited(`^`, "").Bytes()), m.held).Rank = roster.Window
	m.add("replaced-root", m.sign(roster.Window-1).Bytes(), "stale", "").Held = "succession.roster"
	m.refused("old-root-in-new-window", rostertest.Forge(heirs.Records, heirs.draft(roster.Window+2), m.Root), "not signed")
	m.refused("new-root-in-old-window", rostertest.Forge(heirs.Records, heirs.draft(50), heirs.Root), "range")
	rivals := m.fork()
	rivals.Succeed()
	m.add("record-fork", rivals.sign(roster.Window+5).Bytes(), "fork", "generation 1").Held = "succession.roster"
	mixed := rostertest.Forge(rivals.Records, rivals.draft(roster.Window+5), heirs.Root)
	m.refused("mix-and-match", mixed[bytes.Index(mixed, []byte("driftwood-roster")):], "not held").Held = "succession.roster"

	heirs.Succeed()
	unapproved := must(roster.ReadNotes(heirs.Head().Bytes()))[0]
	unapproved.Signatures = unapproved.Signatures[:1]
	m.refused("good-record-then-bad", slices.Concat(first.Head().Bytes(), unapproved.Bytes()), "0 of the 2")
	m.refused("record-skipped", heirs.Head().Bytes(), "record 1 is needed")
	heirs.Succeed()
	third := heirs.sign(3*roster.Window + 1)
	m.accepted("three-successions", third.Bytes(), third)

	s := m.Successors
	m.accepted("bad-signature-among-enough", func() []byte {
		note := m.record(`^`, "", s...)
		note.Signatures[1].Value[9]++
		return note.Bytes()
	}(), m.held).Rank = roster.Window
	m.refused("one-successor", m.record(`^`, "", s[0]).Bytes(), "1 of the 2")
	m.refused("one-successor-twice", m.record(`^`, "", s[0], s[0]).Bytes(), "1 of the 2")
	renamed := m.record(`^`, "", s[0], s[0])
	renamed.Signatures[2].Name = strings.ToUpper(renamed.Signatures[2].Name)
	m.refused("one-successor-two-names", renamed.Bytes(), "1 of the 2")
	m.refused("root-as-successor", m.record(`^`, "", s[0], m.Root).Bytes(), "1 of the 2")
	rootless := m.record(`^`, "", s...)
	rootless.Signatures = rootless.Signatures[1:]
	m.refused("new-root-did-not-sign", rootless.Bytes(), "not signed by the root")
	for _, c := range []struct{ name, pattern, with, why string }{
		{"record-numbered-0", `^generation 1\nprevious .*`, "generation 0", "another network"},
		{"record-numbered-2", `^generation 1`, "generation 2", "record 1 is needed"},
		{"record-wrong-parent", `^previous .*`, "previous " + strings.Repeat("0", 64), "does not follow"},
		{"record-renames-network", `^network .*`, "network other", "does not follow"},
		{"threshold-missing", `^threshold .*\n`, "", "missing"},
		{"threshold-0", `^threshold .*`, "threshold 0", "majority"},
		{"threshold-negative", `^threshold .*`, "threshold -1", "not valid"},
		{"threshold-minority", `^threshold .*`, "threshold 1", "majority"},
		{"threshold-half", `^threshold .*`, "threshold 2\nsuccessor " + m.key().Commitment().String(), "majority"},
		{"threshold-above", `^threshold .*`, "threshold 4", "majority"},
		{"successor-twice", `^(successor .*\n)successor .*\n`, "${1}${1}", "named twice"},
		{"successor-reused", `^successor .*`, "successor " + m.Head().Successors[2].String(), "named twice"},
		{"root-reused", `^root .*`, "root " + m.Head().Root.String(), "named twice"},
		{"root-short", `^root ..`, "root ", "not valid"},
		{"root-identity", `^root .*`, "root " + roster.Key{1}.String(), "small order"},
	} {
		m.refused(c.name, m.record(c.pattern, c.with, s[0], s[1]).Bytes(), c.why)
	}
}

func (m *maker) transfers() {
	next := m.sign(49)
	m.accepted("compressed.update", next.Update(48), next)
	m.accepted("compressed-whole.update", next.Update(0), next).Held = ""
	r := m.draft(49)
	spare, _ := rostertest.NewRelay(m.rand, "c02-d")
	rostertest.Burn(&r, 49, 1, 0, spare)
	burn := m.Sign(r)
	difference := burn.Difference(m.held.Base())
	m.accepted("difference.update", difference, burn)
	m.add("difference-late.update", difference, "stale", "").Held = "next.roster"
	m.refused("difference-other-base.update", difference, "not held").Held = "roster-fork.roster"
	m.refused("difference-alone.update", difference, "not held").Held = ""
	m.refused("difference-truncated.update", difference[:len(difference)-9], "damaged")
	m.refused("compressed-truncated.update", next.Update(48)[:100], "damaged")
	m.refused("compressed-bomb.update", bomb(), "at most")
}
