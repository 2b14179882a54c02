// Command busy does all that makes Go leave a function and come back to it: it grows its stack, switches goroutines,
// collects garbage and recovers from panics.
package main

import (
	"compress/flate"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"regexp"
	"runtime"
	"strconv"
)

func descend(depth int, turn chan float64) (sum float64) {
	defer func() {
		if cause := recover(); cause != nil {
			sum = float64(len(fmt.Sprint(cause)))
		}
	}()
	var small float32
	for i := range depth % 7 {
		switch small += float32(i) / 3; (depth + i) % 5 {
		case 0:
			sum += <-turn
		case 1:
			sum += math.Gamma(float64(small))
		case 2:
			sum += float64([]int{1, 2}[depth%300/149])
		default:
			sum -= float64(small)
		}
	}
	if depth == 1000 {
		runtime.GC()
	}
	if depth < 2000 {
		return sum + descend(depth+1, turn)
	}
	callers := make([]uintptr, 3)
	runtime.Callers(1, callers)
	for _, pc := range callers {
		_, line := runtime.FuncForPC(pc).FileLine(pc)
		fmt.Println("line", line)
	}
	return sum
}

func main() {
	turn, hash := make(chan float64), sha256.New()
	go func() {
		for x := 1.0; ; x++ {
			turn <- math.Sqrt(x)
		}
	}()
	packer, _ := flate.NewWriter(hash, flate.BestCompression)
	for _, depth := range []int{0, 400, 900, 1900} {
		text := strconv.FormatFloat(descend(depth, turn), 'g', -1, 64)
		json.NewEncoder(packer).Encode(map[string]any{text: regexp.MustCompile(`[1-4]+|\.`).Split(text, -1)})
		fmt.Println(text)
	}
	packer.Close()
	fmt.Printf("done %x\n", hash.Sum(nil))
}
