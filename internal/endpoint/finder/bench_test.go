package finder

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func BenchmarkFortyThousand(b *testing.B) {
	first, last := []string{"Ali", "Amina", "محمد", "Zoë", "伟", "Олена"}, []string{"Hassan", "García", "العلي", "Коваль", "陈"}
	people, chance := make([]string, 40_000), rand.New(rand.NewPCG(1, 2))
	for i := range people {
		people[i] = fmt.Sprintf("%s %s|Logistics Officer|Station %d", first[chance.IntN(1+chance.IntN(len(first)))], last[chance.IntN(len(last))], chance.IntN(400))
	}
	file := fileOf(people...)
	book, _ := NewBook(file, network)
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			NewBook(file, network)
		}
	})
	for _, words := range []string{"ali hassan", "nobody", "a a a a a a a a"} {
		b.Run(words, func(b *testing.B) {
			for b.Loop() {
				book.find(words, mostTried)
			}
		})
	}
}
