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
func gather(command *kong.Node, args []string) ([]string, error) {
	var ahead, words []string
	for i := 0; i < len(args); i++ {
		switch arg := args[i]; {
		case arg == "--":
			words, i = append(words, args[i+1:]...), len(args)
		case isFlag(arg):
			ahead = append(ahead, arg)
			name, value, joined := strings.Cut(arg, "=")
			flag := flagNamed(command, name)
			if flag == nil || flag.IsBool() {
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
		case len(command.Children) == 0:
			words = append(words, arg)
		default:
			at := slices.IndexFunc(command.Children, func(c *kong.Node) bool { return c.Name == arg || slices.Contains(c.Aliases, arg) })
			if at < 0 {
				return args, nil // the parser suggests a command
			}
			command, ahead = command.Children[at], append(ahead, arg)
		}
	}
	if len(words) == 0 {
		return ahead, nil
	}
	return slices.Concat(ahead, []string{"--"}, words), nil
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
		if name == "--"+flag.Name {
			return flag
		}
	}
	return nil
}
