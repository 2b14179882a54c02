package world

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

var proofs = []string{"Sig", "Proof", "Tags"}

// describe writes a frame on one line, without its proofs and zero fields, and with its bytes cut short.
func describe(f wire.Frame, data []byte) string {
	if f == nil {
		return fmt.Sprintf("%.16x", data)
	}
	return brief(reflect.ValueOf(&f).Elem())
}

func brief(v reflect.Value) string {
	var parts []string
	switch value := v.Interface().(type) {
	case wire.Date:
		return value.Time().Format("04:05.000000")
	case time.Time:
		return value.Format(time.DateTime)
	}
	switch v.Kind() {
	case reflect.Interface:
		return v.Elem().Type().Elem().Name() + brief(v.Elem())
	case reflect.Pointer:
		return brief(v.Elem())
	case reflect.Array, reflect.Slice:
		if v.Type().Elem().Kind() == reflect.Uint8 {
			if v.Kind() == reflect.Slice {
				return fmt.Sprint(v.Len(), "B")
			}
			return fmt.Sprintf("%02x%02x", v.Index(0).Uint(), v.Index(1).Uint())
		}
		for i := range min(v.Len(), 4) {
			parts = append(parts, brief(v.Index(i)))
		}
		if v.Len() > 4 {
			parts = append(parts, fmt.Sprint("and ", v.Len()-4, " more"))
		}
		return "[" + strings.Join(parts, " ") + "]"
	case reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() && !value.IsZero() && !slices.Contains(proofs, field.Name) {
				parts = append(parts, field.Name+":"+brief(value))
			}
		}
		return "{" + strings.Join(parts, " ") + "}"
	}
	return fmt.Sprint(v.Interface())
}
