package cli

import (
	"reflect"

	"github.com/alecthomas/kong"
)

// The parser's own mappers pass a value through JSON, which replaces each byte that is not UTF-8. A file's
// name may be in an old code page, so these keep the bytes.
var (
	exactStrings = kong.KindMapper(reflect.String, kong.MapperFunc(func(c *kong.DecodeContext, target reflect.Value) error {
		token, err := c.Scan.PopValue("string")
		if err == nil {
			target.SetString(token.String())
		}
		return err
	}))

	// A path becomes absolute, since a command may change its directory. A list of them is a flag that is repeated.
	exactPaths = kong.NamedMapper("path", kong.MapperFunc(func(c *kong.DecodeContext, target reflect.Value) error {
		token, err := c.Scan.PopValue("file")
		if err != nil {
			return err
		}
		path := token.String()
		if path != "-" {
			path = kong.ExpandPath(path)
		}
		if target.Kind() == reflect.Slice {
			target.Set(reflect.Append(target, reflect.ValueOf(path)))
		} else {
			target.SetString(path)
		}
		return nil
	}))
)
