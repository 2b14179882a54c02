package collapse

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"tideline.example/driftwood/internal/lab/run/shape"
	"tideline.example/driftwood/internal/lab/run/tally"
)

// kinds sort the packets that are sent to relays' machines. Each counts as the first kind that it matches.
var kinds = []struct{ name, match string }{
	{"relays", fmt.Sprint("ip saddr != ", shape.Sources)},
	{"datagr", "meta l4proto udp"},
	{"outer", fmt.Sprint("tcp flags syn tcp dport < ", shape.FirstInnerPort)},
	{"inner", "tcp flags syn"},
	{"closes", "tcp flags & (fin | rst) != 0"},
	{"data", "tcp flags psh"},
	{"acks", ""},
}

const ofKind = "packets of the kind "

// sortPackets counts behind an upstream filter, and ahead of the bottleneck.
func (n *network) sortPackets() error {
	var cables []string
	for _, m := range n.machines {
		if m.hasRelays() {
			cables = append(cables, m.cable())
		}
	}
	rules := "add chain ip hub kinds { type filter hook forward priority 0; }\n"
	for _, k := range kinds {
		rules += fmt.Sprintf("add counter ip hub %[1]s\nadd rule ip hub kinds oifname { %s } %s counter name %[1]s accept\n", "of_"+k.name, strings.Join(cables, ", "), k.match)
	}
	_, err := shell(n.hub, "nft '%s'", rules)
	return err
}

func (n *network) countKinds(counts tally.Counts) error {
	var list struct {
		Nftables []struct {
			Counter *struct {
				Name    string
				Packets int64
			}
		}
	}
	out, err := shell(n.hub, "nft -j list counters table ip hub")
	if err == nil {
		err = json.Unmarshal(out, &list)
	}
	for _, item := range list.Nftables {
		if c := item.Counter; c != nil {
			counts[ofKind+strings.TrimPrefix(c.Name, "of_")] = c.Packets
		}
	}
	return err
}

// printKinds gives what an average machine was sent in each window.
func (s *Series) printKinds(w io.Writer) {
	fmt.Fprintln(w, "Thousands of packets a second to a machine: from relays, and devices' datagrams, calls to each door, closes, data and acks")
	fmt.Fprint(w, "   t")
	for _, k := range kinds {
		fmt.Fprintf(w, " %6s", k.name)
	}
	for t := window - s.Lead; t <= s.Seconds; t += window {
		fmt.Fprintf(w, "\n%4d", t)
		for _, k := range kinds {
			fmt.Fprintf(w, " %6.1f", s.rate(t, ofKind+k.name)*s.shrink()/1000/float64(s.Cells))
		}
	}
	fmt.Fprintln(w)
}
