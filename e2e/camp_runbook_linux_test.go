//go:build long

package e2e

import (
	"os"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/localapi"
)

func TestCampRunbooks(t *testing.T) {
	t.Parallel()
	v := newValley(t)
	phones := v.enrolOn(v.wifi, "", "amina", "bilal", "driver")
	amina, bilal := phones[0], phones[1]
	v.playRunbook("Set up a camp", func(done string) {
		if strings.Contains(done, "publish") {
			together(phones, func(p *campPhone) {
				p.await("has the long roster", func(s localapi.Status) bool { return s.Version == 2 })
				p.program.stop()
			})
			v.cutUplink()
		}
	})
	if inbox := bilal.command("inbox"); !strings.Contains(inbox, "(nearby; card never confirmed by relays): Water at tent 4") {
		t.Errorf("his inbox is: %s", inbox)
	}

	// A command needs no running program, and one that waits for "saved" is content with "delivered".
	bilal.program.stop()
	began := time.Now()
	if sent := bilal.command("send amina Thanks"); !strings.HasPrefix(sent, "delivered") {
		t.Errorf("send says: %s", sent)
	}
	t.Logf("a send without a running program took %v", time.Since(began))

	v.playRunbook("A phone is stolen in a camp", func(string) {})
	amina.command("send driver 'New code' --wait delivered")
	bilal.refuse(4, "", "driftwood send --dir bilal amina 'From the thief' --wait delivered --timeout 10s")
}

// playRunbook types each block of a section of docs/camps.md on its machines.
func (v *valley) playRunbook(heading string, after func(script string)) {
	page, err := os.ReadFile("../docs/camps.md")
	v.must(err)
	_, section, _ := strings.Cut(string(page), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	parts := strings.Split(section, "```")
	if len(parts) < 3 {
		v.Fatalf("there is no runbook %q with commands", heading)
	}
	for i := 1; i < len(parts); i += 2 {
		header := blockHeader.FindStringSubmatch(parts[i])
		script := strings.TrimSpace(parts[i][len(header[0]):])
		for machine := range strings.FieldsSeq(header[1]) {
			switch p := v.phones[machine]; {
			case machine == "signer":
				v.run("%s --dir root"+unattended, script)
			case machine == "desk":
				v.run("%s", script)
			case strings.Contains(header[2], "leave it running"):
				p.program = p.start("env DRIFTWOOD_DIR=%s %s", p.folder, script)
				p.await("runs", func(localapi.Status) bool { return true })
			default:
				p.run("export DRIFTWOOD_DIR=%s\n%s", p.folder, script)
			}
		}
		after(script)
	}
}
