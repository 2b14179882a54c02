package main

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"tideline.example/driftwood/internal/operator/staff"
)

// The names that a list gives are a list that gives the same.
func FuzzNames(f *testing.F) {
	f.Add([]byte("\ufeffAl\r\n\"bo\"; # the driver\n"))
	f.Add([]byte("\xff\xfea\x00\r\x00b\x00"))
	f.Fuzz(func(t *testing.T, file []byte) {
		names, _, err := staff.ReadNames(file)
		if err != nil {
			return
		}
		again, _, err := staff.ReadNames([]byte("full name\n" + strings.Join(slices.Collect(maps.Keys(names)), "\n")))
		if err != nil || !maps.Equal(again, names) {
			t.Errorf("%v came back as %v, %v", names, again, err)
		}
	})
}
