package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/endpoint/finder"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/webtest"
)

func TestPeopleFindAColleagueAndASeizedPhoneListsFew(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, programs(t), "amina", "directory")
	n.start("driftwood-ops redeem" + atDesk)
	n.start("driftwood run --dir amina")
	hq := n.start("driftwood run --dir directory")
	export := "id,name,device,status,job,station\n1,Amina Yusuf,amina,active,Head,Goma\n2,Ali Hassan,,active,Nurse,Goma\n3,علي حسن,,active,Driver,Aden\n"
	for id := 4; id < 12; id++ {
		export += fmt.Sprintf("%d,Ali Hassan,,active,Driver,Juba\n", id)
	}
	n.write("export.csv", export)
	names := n.sync("export.csv")
	nurse := names["invite 2"]
	n.refuse(1, "no staff directory", "driftwood find --dir amina ali")
	n.refuse(1, "member of staff", "driftwood-ops directory amina"+atDesk)
	n.run("driftwood-ops directory directory" + atDesk)
	n.joinAs(nurse, "nurse")
	n.joinAs(names["invite 3"], "driver")
	for _, folder := range []string{"amina", "directory", "nurse"} {
		n.awaitOutput("driftwood status --dir "+folder, "directory  directory")
	}
	n.refuse(1, "no valid list", "driftwood find --dir amina ali")
	n.refuse(1, "damaged", "head -c 500 invitations/directory.list >short.list; driftwood directory --dir directory short.list")
	if left := n.sync("export.csv"); len(left) > 0 {
		t.Errorf("the export would still do %v", left)
	}
	n.run("driftwood directory --dir directory invitations/directory.list")

	if found := n.run("driftwood find --dir amina hassan ali 2>&1"); found != nurse+" [Ali Hassan], Nurse, Goma" {
		t.Errorf("she finds:\n%s", found)
	}
	n.run("driftwood send --dir amina %s hello --wait delivered", nurse)
	if conversations := n.run("driftwood conversations --dir amina"); !strings.Contains(conversations, "Ali Hassan") || strings.Contains(conversations, "directory") {
		t.Errorf("her conversations are:\n%s", conversations)
	}
	if found := objects[struct{ Name string }](n.site, "driftwood find --dir amina --json حسن aden"); len(found) != 1 || found[0].Name != names["invite 3"] {
		t.Errorf("she finds %v", found)
	}
	n.run("driftwood-ops revoke %s"+atDesk, names["invite 3"])
	if found := n.run("driftwood find --dir amina aden"); found != "" {
		t.Errorf("she finds someone who is revoked: %s", found)
	}

	for i := range finder.MostInADay {
		if i == finder.MostInADay/2 {
			hq.kill()
			n.start("driftwood run --dir directory")
		}
		n.run("driftwood find --dir nurse nobody")
	}
	n.refuse(1, "try again tomorrow", "driftwood find --dir nurse amina")
	n.awaitOutput("driftwood find --dir amina nurse", nurse)
}

func TestPeopleFindAColleagueOnThePage(t *testing.T) {
	need(t, "chromium")
	net, ctx, out := webtest.Start(t), dt.Context(t), t.TempDir()
	hq, nurse := net.Colleague("directory"), net.Colleague("k54b9")
	export := filepath.Join(out, "export.csv")
	dt.Check(os.WriteFile(export, []byte("id,name,device,job,station\n1,Ali Hassan,k54b9,Nurse,Goma\n"), 0o600))
	sync := "sync --out " + out + " " + export
	plan := strings.Fields(dt.Must(net.Operate(ctx, sync)))
	dt.Must(net.Operate(ctx, sync+" --apply "+plan[len(plan)-1]))
	dt.Must(net.Operate(ctx, "directory directory --out "+out))
	dt.Must(hq.WaitStatus(ctx, func(s device.Status) bool { return s.Directory != "" }))
	phone := webtest.Chromium(t).Tab().Join(net.Link("farah"))
	phone.Connected()
	phone.Until(`!!(await import(location.origin + "/status.js")).status.directory`)

	phone.Type("#search", "nurse goma")
	phone.Tap("#results button", "Search the staff directory")
	phone.Shows("#results", "no valid list")
	dt.Must(hq.StaffDirectory().Load(ctx, dt.Must(os.ReadFile(filepath.Join(out, "directory.list")))))
	phone.Tap("#results button", "Search the staff directory")
	phone.Shows("#results .person", "Nurse · Goma")
	phone.Look("directory")
	phone.Tap("#results .person", "Ali Hassan")
	phone.Shows("#peer", "Ali Hassan")
	phone.Write("Are you at the clinic?")
	if got := dt.Next(t, nurse, 0); string(got.Body) != "Are you at the clinic?" {
		t.Errorf("he has %+v", got)
	}
}
