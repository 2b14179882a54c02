package holder

// mostRanks is far more records than one name gets.
const mostRanks = 1 << 10

// Rank is a small number that starts at 0 and rises with a card's serial. All the serials that the first release
// took from the clock have one rank.
func Rank(serial uint64) uint64 {
	if serial >= pastDated {
		return mostRanks + 1 + min(serial-pastDated, mostRanks)
	}
	return min(max(serial, 1)-1, mostRanks)
}
