package staff

import (
	"fmt"
	"regexp"
)

// A drawn name has no vowel, so that it spells no word, and no letter that is mistaken for a digit.
const digits, consonants = "0123456789", "bcdfghjkmnpqrstvwxz"

var drawn = regexp.MustCompile(fmt.Sprintf(`^[%s][%s][%[1]s%[2]s]{3}-[%[1]s%[2]s]{6}$`, consonants, digits))

// DrawName makes a device's name from random bytes.
func DrawName(random [32]byte) string {
	name := make([]byte, 11)
	for i := range name {
		from := digits + consonants
		if i < 2 {
			from = []string{consonants, digits}[i]
		}
		name[i] = from[int(random[i])%len(from)]
	}
	return string(name[:5]) + "-" + string(name[5:])
}

// LooksDrawn reports whether a name has the shape of those that DrawName returns.
func LooksDrawn(name string) bool { return drawn.MatchString(name) }
