//go:build long

package secrecy

import "testing"

func TestTheRulesKeepThePromisesInLargerWorlds(t *testing.T) {
	keepsThePromises(t, map[string]world{
		"sender back":                {messages: 3, months: 1, granted: true, senderBack: true},
		"sender back, with couriers": {messages: 2, months: 1, granted: true, senderBack: true, couriers: true},
		"recipient back":             {messages: 3, months: 1, recipientBack: true},
		"both back before the grant": {messages: 2, senderBack: true, recipientBack: true},
	})
}
