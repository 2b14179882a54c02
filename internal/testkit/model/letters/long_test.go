//go:build long

package letters

import "testing"

func TestThePromisesHoldUnderEachFault(t *testing.T) {
	for name, w := range map[string]world{
		"plain":                        {messages: 3, letters: 3, cancel: true, expiry: true, outOfReach: true},
		"sender restored":              {messages: 3, letters: 4, senderRestore: true, cancel: true},
		"sender restored, direct":      {messages: 3, letters: 4, senderRestore: true, outOfReach: true},
		"sender cloned":                {messages: 3, letters: 4, twins: true, outOfReach: true},
		"sender stolen":                {messages: 3, letters: 4, garbage: true, outOfReach: true},
		"recipient restored":           {messages: 3, letters: 3, phoneRestore: true, outOfReach: true},
		"recipient replaced":           {messages: 3, letters: 6, replacement: true, outOfReach: true},
		"a letter does not open":       {messages: 3, letters: 6, keyless: true, outOfReach: true},
		"owners change":                {messages: 3, letters: 3, moves: true},
		"both restored":                {messages: 2, letters: 3, senderRestore: true, phoneRestore: true, outOfReach: true},
		"sender restored, new phone":   {messages: 2, letters: 4, senderRestore: true, replacement: true, outOfReach: true},
		"sender restored, no key":      {messages: 2, letters: 4, senderRestore: true, keyless: true},
		"restored, acks grow old":      {messages: 2, letters: 2, phoneRestore: true, expiry: true},
		"sender goes back silently":    {messages: 3, letters: 4, senderRestore: true, silently: true},
		"recipient goes back silently": {messages: 3, letters: 3, phoneRestore: true, silently: true},
		"both go back silently":        {messages: 2, letters: 3, senderRestore: true, phoneRestore: true, silently: true},
		"a large body":                 {messages: 3, letters: 4, largeBody: true, senderRestore: true},
		"a slow clock":                 {messages: 3, letters: 5, wrongDate: slow, outOfReach: true},
		"a slow clock, and then lost":  {messages: 3, letters: 4, wrongDate: slow, senderRestore: true},
		"a fast clock":                 {messages: 3, letters: 5, wrongDate: fast, outOfReach: true},
		"a fast clock, restored":       {messages: 2, letters: 4, wrongDate: fast, phoneRestore: true},
		"sums, acks grow old":          {messages: 3, letters: 3, sums: true, expiry: true},
		"sums, no key":                 {messages: 3, letters: 4, sums: true, keyless: true},
		"sums, restored":               {messages: 3, letters: 3, sums: true, phoneRestore: true, silently: true},
		"burns":                        {messages: 3, letters: 3, moves: true, burns: true},
		"burns, restored":              {messages: 2, letters: 2, moves: true, burns: true, phoneRestore: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			holds(t, w)
		})
	}
}

func TestThePromisesHoldInLargerWorlds(t *testing.T) {
	for name, w := range map[string]world{
		"sender restored, six letters": {messages: 3, letters: 6, senderRestore: true},
		"sender restored, new phone":   {messages: 3, letters: 4, senderRestore: true, replacement: true},
		"replaced and restored":        {messages: 2, letters: 4, phoneRestore: true, replacement: true, outOfReach: true},
		"restored, no key":             {messages: 2, letters: 4, phoneRestore: true, keyless: true},
		"owners change, restored":      {messages: 2, letters: 2, moves: true, phoneRestore: true},
		"owners change, new phone":     {messages: 2, letters: 4, moves: true, replacement: true},
	} {
		t.Run(name, func(t *testing.T) { holds(t, w) })
	}
}

func TestEveryFaultAtOnceAtLength(t *testing.T) { walkAtRandom(t, 1_200_000) }

func TestPlacesWithMoreLetters(t *testing.T) { placesHold(t, places{rollbacks: 2, letters: 3}) }
