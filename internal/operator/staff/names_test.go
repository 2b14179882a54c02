package staff

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

func TestAHeadingIsNoName(t *testing.T) {
	for _, file := range []string{
		"Name\r\nal\r\nbo\r\n",
		"# The valley\ndevice_name\nal\nbo\nal\n",
		"name\nal\nname\nbo\n",
		"Staff in the valley\n\nteam;name\nnorth;Al\nsouth;Bo\n",
	} {
		if names, _, err := ReadNames([]byte(file)); !slices.Equal(slices.Sorted(maps.Keys(names)), []string{"al", "bo"}) {
			t.Errorf("%q gives %v, %v", file, names, err)
		}
	}
	if names, _, err := ReadNames([]byte("name\ndevice\n")); !names["device"] {
		t.Errorf("a device that is named like a heading gives %v, %v", names, err)
	}
}

func TestAListOfNamesThatIsInDoubtIsRefused(t *testing.T) {
	for file, cause := range map[string]string{
		"al\nname\nbo\n":       "line 2 looks like a heading",
		"name\n":               "no names",
		"al,north\nbo,south\n": "line 1 must hold one",
		"name\nal, bo\n":       "line 2",
		"al\nbo cy\n":          "line 2",
	} {
		if names, _, err := ReadNames([]byte(file)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %v, %v", file, names, err)
		}
	}
}
