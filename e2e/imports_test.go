package e2e

import (
	"slices"
	"strings"
	"testing"
)

// core lists the protocol's packages from the bottom up. Each may import only those on earlier
// lines, so none can reach a real socket, a store, a command or the lab.
var core = [][]string{
	{"internal/platform/text", "internal/platform/durable", "internal/platform/recent", "internal/protocol/lists", "internal/protocol/curve"},
	{"roster"},
	{"internal/protocol/wire", "internal/protocol/scale"},
	{"internal/protocol/host", "internal/protocol/card", "internal/protocol/blob", "internal/protocol/firstboot", "internal/protocol/pace", "internal/protocol/pasted"},
	{"internal/protocol/address", "internal/protocol/trust", "internal/protocol/proof", "internal/protocol/record", "internal/protocol/holder", "internal/protocol/team", "internal/protocol/probe", "internal/protocol/legacy", "internal/protocol/camp", "internal/protocol/keytree", "internal/protocol/deal"},
	{"internal/protocol/label", "internal/protocol/stamp", "internal/protocol/letter", "internal/protocol/nameplate", "internal/protocol/pouch"},
	{"internal/protocol/listing"},
	{"internal/relay", "internal/endpoint"},
}

func layerOf(pkg string) int {
	if isPart(pkg) {
		return len(core) - 1
	}
	if layer := slices.IndexFunc(core, func(names []string) bool { return slices.Contains(names, pkg) }); layer >= 0 {
		return layer
	}
	return len(core)
}

// isPart reports whether pkg is a part of one of the two cores.
func isPart(pkg string) bool {
	return strings.HasPrefix(pkg, "internal/endpoint/") || (strings.HasPrefix(pkg, "internal/relay/") && pkg != "internal/relay/daemon" && pkg != "internal/relay/storedir")
}

func coreOf(pkg string) string { return strings.Split(pkg, "/")[1] }

func TestImportsRunOneWay(t *testing.T) {
	t.Parallel()
	for line := range strings.Lines(inCheckout(t, nil, "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...")) {
		paths := strings.Fields(line)
		pkg := strings.TrimPrefix(paths[0], module+"/")
		for _, path := range paths[1:] {
			imported, ours := strings.CutPrefix(path, module+"/")
			if ours && isPart(imported) && layerOf(pkg) == layerOf(imported) && coreOf(pkg) == coreOf(imported) {
				continue
			}
			if ours && layerOf(pkg) < len(core) && layerOf(imported) >= layerOf(pkg) {
				t.Errorf("%s imports %s, which is not below it", pkg, imported)
			}
		}
	}
}

func TestProgramsLinkNothingTheyShouldNot(t *testing.T) {
	t.Parallel()
	const pebble = "github.com/cockroachdb/pebble"
	everywhere := []string{"github.com/nats-io", "testing", module + "/internal/lab", module + "/internal/testkit", module + "/roster/rostertest"}
	device := []string{pebble, module + "/internal/relay", module + "/internal/operator/signer", module + "/internal/operator/desk"}
	for program, banned := range map[string][]string{
		"./cmd/driftwood":       device,
		"./device":              device,
		"./mobile":              device,
		"./web/device":          device,
		"./cmd/driftwood-relay": {module + "/internal/operator/signer", module + "/internal/operator/desk", module + "/internal/endpoint"},
		"./cmd/driftwood-ops":   {pebble, module + "/internal/operator/signer"},
		"./cmd/driftwood-root":  {pebble, "net/http", "crypto/tls", module + "/internal/platform/live"},
	} {
		systems := []string{"GOOS=linux", "GOOS=darwin", "GOOS=windows"}
		if program == "./web/device" {
			systems = []string{"GOOS=js GOARCH=wasm"}
		}
		for _, system := range systems {
			for pkg := range strings.FieldsSeq(inCheckout(t, append(strings.Fields(system), "CGO_ENABLED=0"), "go", "list", "-deps", program)) {
				if slices.ContainsFunc(slices.Concat(everywhere, banned), func(tree string) bool { return strings.HasPrefix(pkg+"/", tree+"/") }) {
					t.Errorf("on %s, %s links %s", system, program, pkg)
				}
			}
		}
	}
}
