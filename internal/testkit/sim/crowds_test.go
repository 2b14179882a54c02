package sim

import "testing"

func TestStormsUseLettersToMany(t *testing.T) {
	for name, storm := range map[string]func(*testing.T, Config) *Network{
		"Random": Random, "Harsh": Harsh, "Fickle": Fickle, "Moving": Moving, "Outages": Outages, "Households": Households,
		"Journeys": Journeys, "Erasing": erasingStorm, "RollCalls": rollCallStorm,
	} {
		const mostTries = 20
		met := false
		for try := uint64(0); try < mostTries && !met; try++ {
			met = storm(t, Config{Seed: 14*(*FirstSeed+try) + 1}).Bundled > 0 // every storm allows the form under such a seed
		}
		if !met {
			t.Errorf("%s never sent a bundle", name)
		}
	}
}
