package localapi

import (
	"encoding/json"
	"fmt"
	"strings"
)

// checkRepeats refuses JSON in which an object has a key twice, since the decoder would drop the first value in silence.
// Each level is read once more, so it is for JSON that has been decoded already, whose type bounds its depth.
func checkRepeats(data []byte) error {
	if err := json.Unmarshal(data, new(unrepeated)); err != nil {
		return badRequest("%v", err)
	}
	return nil
}

// An unrepeated is any JSON value, of which nothing is kept.
type unrepeated struct{}

func (*unrepeated) UnmarshalJSON(data []byte) error {
	switch data[0] {
	case '[':
		return json.Unmarshal(data, new([]unrepeated))
	case '{':
		var members map[memberKey]unrepeated
		if err := json.Unmarshal(data, &members); err != nil {
			return err
		}
		seen := make(map[string]bool)
		for key := range members {
			if seen[*key.name] {
				return fmt.Errorf("an object has the key %q twice, so nothing was done", *key.name)
			}
			seen[*key.name] = true
		}
	}
	return nil
}

// A memberKey equals no other, so a map keeps repeats. Its name is in lower case, since the decoder overlooks case.
type memberKey struct{ name *string }

func (k *memberKey) UnmarshalText(name []byte) error {
	k.name = new(strings.ToLower(string(name)))
	return nil
}
