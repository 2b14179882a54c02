package bench

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/internal/protocol/card"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// BenchmarkStaff times HR exports, the staff directory, further devices and duty desks. The staff's phones are off.
func BenchmarkStaff(b *testing.B) {
	bin := b.TempDir()
	dt.Check(exec.Command("go", "build", "-o", bin, "../cmd/driftwood", "../cmd/driftwood-ops").Run())
	b.Setenv("PATH", bin)
	b.Run("small", func(b *testing.B) { timeStaff(b, 10) })
	b.Run("fleet", func(b *testing.B) { timeStaff(b, 40_000) })
}

const deskFlags = " --dir desk --roster v1.roster --passphrase-file pw"

func timeStaff(b *testing.B, people int) {
	b.Chdir(b.TempDir())
	n := dt.Start(b, 2)
	dt.Check(errors.Join(os.Mkdir("desk", 0o700), os.Mkdir("requests", 0o700)))
	dt.Check(keyfile.Create(desk.KeyPath("desk"), keyfile.Enroller, n.Enroller, keyfile.Passphrase{Text: "pw"}))
	write("pw", []byte("pw"))
	write("v1.roster", n.Bundle.Bytes())
	for name := range strings.FieldsSeq(names(people)) {
		write("requests/"+name+".request", dt.Must(card.NewIdentity(name, rand.Reader)).Request())
	}
	command(b, people, "driftwood-ops enrol requests --out passes"+unlocked)
	timeSync(b, "that links everybody", people, 0)
	timeSync(b, "that revokes a tenth and invites as many", people, people/10)

	inBackground(b, "driftwood-ops", strings.Fields("redeem"+deskFlags)...)
	write("others.csv", []byte("device\ndirectory\nchen\n"))
	says(b, "", "driftwood-ops invite others.csv"+deskFlags)
	says(b, "", "driftwood-ops add-device --duty security"+deskFlags)
	says(b, "", "driftwood-ops add-device --duty hq"+deskFlags)
	for _, name := range []string{"directory", "chen", "security", "hq"} {
		says(b, "", "driftwood join --dir "+name+" --invite invitations/"+name+".txt")
	}
	says(b, "", "driftwood-ops add-device chen"+deskFlags)
	says(b, "", "driftwood join --dir laptop --invite invitations/chen--2.txt")
	says(b, "", "driftwood-ops duty security hq"+deskFlags)
	says(b, "", "driftwood-ops directory directory"+deskFlags)
	says(b, "", "driftwood directory --dir directory invitations/directory.list")
	for _, name := range []string{"directory", "chen", "laptop", "security"} {
		inBackground(b, "driftwood", "run", "--dir", name)
	}
	awaitOutput(b, "", "driftwood status --dir security")
	awaitOutput(b, "", "driftwood status --dir directory")
	awaitOutput(b, `"duty"`, "driftwood status --json --dir chen")
	awaitOutput(b, `"directory"`, "driftwood status --json --dir chen")
	says(b, fmt.Sprint("staff", people-1), fmt.Sprint("driftwood find --json --dir chen surname", people-1))
	says(b, "Nurse", "driftwood find --dir chen nurse goma")
	says(b, "", "driftwood send --dir security chen hello --wait delivered")

	report(b, 0, "driftwood sos, until the desk lists it", func() int {
		inBackground(b, "driftwood", "sos", "--dir", "chen", "injured")
		awaitOutput(b, "injured", "driftwood calls --dir security")
		return 0
	})
}

// timeSync previews and applies an export in which the first few people have left, and as many are new.
func timeSync(b *testing.B, what string, people, leavers int) {
	export := []byte("Employee ID,Name,Status,Job,Station,device\n")
	for i := range people + leavers {
		status, device := "Active", fmt.Sprint("staff", i)
		if i < leavers {
			status = "Terminated"
		} else if i >= people {
			device = ""
		}
		export = fmt.Appendf(export, "%d,Given Surname%d,%s,%s,%s,%s\n", i+1, i, status, []string{"Driver", "Nurse"}[i%2], []string{"Goma", "Juba", "Sanaa"}[i%3], device)
	}
	write("export.csv", export)
	fmt.Println("An export", what)
	plan := strings.Fields(says(b, "", "driftwood-ops sync export.csv"+deskFlags))
	count := ""
	if leavers > 0 {
		count = fmt.Sprint(" --count ", leavers)
	}
	says(b, "", "driftwood-ops sync export.csv --apply "+plan[len(plan)-1]+count+deskFlags)
}

// says times a command that must succeed and print a text, and returns all that it printed.
func says(b *testing.B, text, line string) (printed string) {
	words := strings.Fields(line)
	report(b, 0, line, func() int {
		var remarks strings.Builder
		cmd := exec.Command(words[0], words[1:]...)
		cmd.Stderr = &remarks
		out, err := cmd.Output()
		if printed = string(out); err != nil || !strings.Contains(printed, text) {
			b.Fatalf("%s: %v\n%s%s", line, err, printed, &remarks)
		}
		return 0
	})
	return printed
}

// awaitOutput repeats a command until a running device's answer to it has a text.
func awaitOutput(b *testing.B, text, line string) {
	words := strings.Fields(line)
	for ctx := dt.Context(b); ; time.Sleep(10 * time.Millisecond) {
		// Without the socket, the command would open the folder itself, and keep the device from starting.
		if _, err := os.Stat(words[len(words)-1] + "/local/api.sock"); err == nil {
			if out, _ := exec.Command(words[0], words[1:]...).Output(); strings.Contains(string(out), text) {
				return
			}
		}
		if ctx.Err() != nil {
			b.Fatalf("%s never printed %s", line, text)
		}
	}
}
