package devicedir

// browserEntry marks the backup of a device that runs in a browser.
const browserEntry = "browser"

// OfBrowser reports whether a browser wrote the backup. It needs no secret, and so guards only against mistakes.
func (b *Backup) OfBrowser() bool {
	_, err := b.small(browserEntry)
	return err == nil
}

// HasJoined is true also if the folder may have a device that has joined. It needs no secret.
// A join writes the card last, and a restore the store.
func (f Folder) HasJoined() bool {
	return (f.has(cardFile) || f.has(cardFile+spareSuffix)) && f.has(mailFile)
}

// IsHalfWiped reports whether a wipe has begun and has not ended.
func (f Folder) IsHalfWiped() bool {
	wiping, _ := f.exists(wipingFile)
	return wiping
}
