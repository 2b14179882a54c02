package live

// growStack is for a goroutine that has just begun, and will go deep. Its stack would otherwise be copied several
// times on the way down, with every frame on it.
//
//go:noinline
func growStack(at int) byte {
	var room [10 << 10]byte
	return room[at]
}
