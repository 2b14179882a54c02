package wire

// Release is the one that this source is, or will become. Its first number is NewestProtocol.
const Release = "5.0.0"

// The versions of this package that a link may speak. Its two ends take the newest that both know,
// so programs can be upgraded one at a time for as long as their ranges overlap.
//
// Each major release raises NewestProtocol to its own number, even if it only adds frames and fields. So a handshake names
// both ends' releases, and a later release can refuse this one by raising OldestProtocol. Releases 3.0.0 and 4.0.0 both said 3.
const (
	OldestProtocol = 3
	NewestProtocol = 5
)

// ReleaseOf is the major release of a peer whose link speaks a version, unless its release is later than this one.
// It takes 3.0.0, which is not supported, for 4.0.0.
func ReleaseOf(protocol int) int {
	if protocol == 3 {
		return 4
	}
	return protocol
}
