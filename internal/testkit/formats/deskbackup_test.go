package formats

import (
	"bytes"
	"testing"

	"tideline.example/driftwood/internal/operator/desk"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestADesksBackupIsOnlyRead(t *testing.T) {
	eachSite(t, func(s *site, _ string) {
		before := s.read("desk/ledger.db")
		backup := dt.Must(desk.ReadBackup(desk.BackupDir{Dir: desk.Dir(s.path("desk"))}, s.roster("newest.roster")))
		if backup["amina"].Holder == nil || !bytes.Equal(s.read("desk/ledger.db"), before) {
			s.Error("the backup was changed, or was not read")
		}
	})
}
