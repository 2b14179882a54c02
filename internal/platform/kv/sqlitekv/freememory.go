package sqlitekv

import (
	"fmt"
	"io/fs"
	"math"
	"path"
	"strings"
)

// memoryPerByte is how much memory a repair in place takes for each byte of the main file.
const memoryPerByte = 3

// freeMemory is what the machine and this program's control groups have left. It is ample on a system that does not say.
func freeMemory(system fs.FS) int64 {
	number := func(file, after string) (n int64, known bool) {
		data, _ := fs.ReadFile(system, file)
		_, rest, _ := strings.Cut(string(data), after)
		_, err := fmt.Sscan(rest, &n)
		return n, err == nil
	}
	free := int64(math.MaxInt64)
	if kB, known := number("proc/meminfo", "MemAvailable:"); known {
		free = kB << 10
	}
	data, _ := fs.ReadFile(system, "proc/self/cgroup")
	_, group, _ := strings.Cut(strings.TrimSpace(string(data)), "0::")
	for dir := path.Join("sys/fs/cgroup", group); strings.HasPrefix(dir, "sys/fs/cgroup"); dir = path.Dir(dir) {
		if limit, known := number(dir+"/memory.max", ""); known {
			used, _ := number(dir+"/memory.stat", "anon ")
			free = min(free, limit-used)
		}
	}
	return free
}
