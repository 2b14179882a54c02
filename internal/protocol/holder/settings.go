package holder

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
)

// SettingsName is a name that no device gets. It bears the marks by which desks share their settings.
const SettingsName = "driftwood--settings"

// DirectoryMark is the kind of those that name the staff directory.
var DirectoryMark = wire.KeyID([]byte("finder.."))

// NamesAsDirectory is for the view of SettingsName. It reports whether a desk has ever made an address the directory.
func (v *View) NamesAsDirectory(of string) bool {
	return slices.ContainsFunc(v.records, func(e entry) bool {
		terms := e.Terms()
		return terms.SealedTo == DirectoryMark && string(terms.Nameplate) == of
	})
}
