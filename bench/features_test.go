package bench

import (
	"fmt"
	"net/http"
	"os"
	"testing"

	"tideline.example/driftwood/internal/app/localapi"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// timeFeatures times the rest of a running device's commands and calls. The staff's phones are off.
func timeFeatures(b *testing.B, client *localapi.Client, s size) {
	const teamSize = 50
	teams := []byte("name,team\n")
	for i := range s.team {
		teams = fmt.Appendf(teams, "staff%d,team%d\n", i, i/teamSize)
	}
	write("teams.csv", teams)
	write("everyone.txt", []byte(names(s.staff)))
	commands := func(lines ...string) {
		for _, line := range lines {
			command(b, anyLines, "driftwood "+line)
		}
	}
	calls := func(requests ...string) {
		for _, request := range requests {
			call(b, client, anyLines, request)
		}
	}
	commands("team set --all --from teams.csv", "team add team0 bilal", "team remove team0 bilal", "send --team team0 hello", "team list")

	const patient = " --timeout 10m"
	commands("rollcall start --to-file everyone.txt Safe?" + patient)
	id := dt.Must(localapi.One[struct{ ID string }](b.Context(), client, http.MethodGet, "/v1/rollcalls", nil)).ID
	command(b, s.staff+1, "driftwood rollcall show --csv "+id)
	commands("rollcall list", "rollcall show "+id, "contacts", "conversations", "secrecy bilal", "secrecy --team team0", "bridge",
		"roster export --out held.roster", "backup --out amina.backup --new-passphrase-file pw")
	calls("GET /v1/rollcalls", "GET /v1/rollcalls/"+id+"/people?limit=100", "GET /v1/rollcalls/"+id+"/people?match=staff9&limit=100",
		"GET /v1/teams", "GET /v1/contacts", "GET /v1/contacts?match=bilal", "GET /v1/conversations?limit=50", "GET /v1/conversations/bilal/unsent",
		"GET /v1/outbox?state=queued", "GET /v1/gaps", "GET /v1/bridges", "GET /v1/location?location=1.5,2.5")

	commands("camp new", "camp", "pouches swap camp.pouches")
	calls("GET /v1/camp", "PUT /v1/courier", "DELETE /v1/courier")
	commands("camp leave", "rollcall remind "+id+patient, "rollcall close "+id+patient, "rollcall delete "+id)
	dt.Check(os.Remove("amina.backup"))
}
