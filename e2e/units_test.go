package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// A process can open the files of any other that has its user, through /proc, whatever its own unit hides.
func TestNoTwoServicesShareAUser(t *testing.T) {
	units, _ := filepath.Glob("../packaging/debian/*.service")
	unitOf := make(map[string]string)
	for _, unit := range units {
		text, err := os.ReadFile(unit)
		if err != nil {
			t.Fatal(err)
		}
		user := string(regexp.MustCompile(`(?m)^User=.*`).Find(text))
		if user == "" {
			continue // it is a unit for systemctl --user
		}
		if other := unitOf[user]; other != "" {
			t.Errorf("%s and %s both have %s", other, unit, user)
		}
		unitOf[user] = unit
	}
	if len(unitOf) < 3 {
		t.Errorf("the services' users are %v", unitOf)
	}
}
