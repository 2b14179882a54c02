package cli

// CheckOwner has nothing to check on Windows, where new files inherit who may read them.
func CheckOwner(string) error { return nil }
