package cli

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/alecthomas/kong"
)

// gather moves a command's arguments behind its flags, because the parser ends a list of them at
// the first flag, and people write 'send bilal --wait delivered "text"'.
//
// It also refuses a flag whose value is empty, unless the flag has the tag "blank". That is a
// script's unset variable, and would turn off what --root or --id is there for.
// And it refuses a second value for a flag that takes one, since the parser would drop the first in silence,
// and a flag without the one that its tag "needs" names.
func gather(command *kong.Node, args []string) ([]string, error) {
	var ahead, words []string
	given := make(givenFlags)
	for i := 0; i < len(args); i++ {
		if meansDefault(command, args[i]) {
			command, ahead = command.DefaultCmd, append(ahead, command.DefaultCmd.Name)
		}
		switch arg := args[i]; {
		case arg == "--":
			words, i = append(words, args[i+1:]...), len(args)
		case isFlag(arg):
			ahead = append(ahead, arg)
			name, value, joined := strings.Cut(arg, "=")
			flag := flagNamed(command, name)
			if flag == nil {
				continue
			}
			if flag.IsBool() {
				if err := given.add(flag, arg); err != nil {
					return nil, err
				}
				continue
			}
			if !joined {
				i++
				if i == len(args) {
					return nil, fmt.Errorf("%s needs a value", name)
				}
				value = args[i]
				if negative.MatchString(value) {
					ahead[len(ahead)-1] += "=" + value
				} else {
					ahead = append(ahead, value)
				}
			}
			if strings.TrimSpace(value) == "" && !flag.Tag.Has("blank") {
				return nil, fmt.Errorf("the value of %s is empty", name)
			}
			if err := given.add(flag, name+" "+value); err != nil {
				return nil, err
			}
		case len(command.Children) == 0:
			words = append(words, arg)
		default:
			at := childNamed(command, arg)
			if at < 0 {
				return args, nil // the parser suggests a command
			}
			command, ahead = command.Children[at], append(ahead, arg)
		}
	}
	if err := given.checkNeeds(command); err != nil {
		return nil, err
	}
	if len(words) == 0 {
		return ahead, nil
	}
	return slices.Concat(ahead, []string{"--"}, words), nil
}

func childNamed(command *kong.Node, name string) int {
	return slices.IndexFunc(command.Children, func(c *kong.Node) bool { return c.Name == name || slices.Contains(c.Aliases, name) })
}

// meansDefault reports whether an argument belongs to a command whose name has been left out, as in 'camp --qr FILE'.
func meansDefault(command *kong.Node, arg string) bool {
	name, _, _ := strings.Cut(arg, "=")
	switch {
	case command.DefaultCmd == nil:
		return false
	case isFlag(arg):
		return flagNamed(command, name) == nil && flagNamed(command.DefaultCmd, name) != nil
	}
	return childNamed(command, arg) < 0 && len(command.DefaultCmd.Positional) > 0
}

// givenFlags has each flag of a command line, as it was typed.
type givenFlags map[*kong.Flag]string

func (given givenFlags) add(flag *kong.Flag, typed string) error {
	if earlier, ok := given[flag]; ok && earlier != typed && !flag.IsCumulative() {
		return fmt.Errorf("--%s can be given only once, so nothing was done: choose %q or %q, or run the command once for each", flag.Name, earlier, typed)
	}
	given[flag] = typed
	return nil
}

func (given givenFlags) checkNeeds(command *kong.Node) error {
	for _, flag := range command.Flags {
		if needed := flag.Tag.Get("needs"); needed != "" && given[flag] != "" && given[flagNamed(command, "--"+needed)] == "" {
			return fmt.Errorf("--%s needs --%s", flag.Name, needed)
		}
	}
	return nil
}

// negative matches a value that the parser would take for a flag, such as a place south of the equator.
var negative = regexp.MustCompile(`^-[\d.]`)

// isFlag tells "-y" and "--id=two words" from "-" and "-5 degrees".
func isFlag(arg string) bool {
	name, _, _ := strings.Cut(arg, "=")
	return len(name) > 1 && name[0] == '-' && !strings.ContainsFunc(name, unicode.IsSpace)
}

func flagNamed(command *kong.Node, name string) *kong.Flag {
	for _, flag := range slices.Concat(command.AllFlags(false)...) {
		if name == "--"+flag.Name || name == "--no-"+flag.Name && flag.Tag.Negatable != "" {
			return flag
		}
	}
	return nil
}
