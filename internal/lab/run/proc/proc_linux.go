package proc

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func socketPair() (ours, theirs *os.File, err error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	return os.NewFile(uintptr(fds[0]), "child"), os.NewFile(uintptr(fds[1]), "lab"), nil
}

func inherited() *os.File {
	unix.SetNonblock(3, true) // so that waiting on it takes no thread
	return os.NewFile(3, "lab")
}

// spawners run functions on threads that never end. The kernel kills a child when the thread
// that started it ends, and gives it that thread's cores.
var spawners = sync.OnceValue(func() chan<- func() {
	work := make(chan func())
	for range min(runtime.NumCPU(), 8) {
		go func() {
			runtime.LockOSThread()
			for f := range work {
				f()
			}
		}()
	}
	return work
})

func spawn(cmd *exec.Cmd, spec Spec) error {
	// In a group of its own, the child does not get the terminal's interrupt.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	result := make(chan error)
	spawners() <- func() {
		if spec.Cores == nil {
			result <- spec.Namespace.Do(cmd.Start)
			return
		}
		var before unix.CPUSet
		err := errors.Join(unix.SchedGetaffinity(0, &before), unix.SchedSetaffinity(0, cpuSet(spec.Cores)))
		if err == nil {
			err = spec.Namespace.Do(cmd.Start)
		}
		unix.SchedSetaffinity(0, &before)
		result <- err
	}
	return <-result
}

func cpuSet(cores []int) *unix.CPUSet {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return &set
}

// Cores lists the cores on which this process may run.
func Cores() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &set); err != nil {
		return nil, err
	}
	var cores []int
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// Confine moves this process, and the children that it starts from now on, to the cores.
func Confine(cores []int) error {
	// A thread that starts during one pass is caught by the next.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(id, cpuSet(cores)); err != nil && err != unix.ESRCH {
				return err
			}
		}
	}
	return nil
}

// Pause freezes the child, and waits until all its threads have stopped.
func (p *Process) Pause() {
	if p.cmd.Process.Signal(syscall.SIGSTOP) != nil {
		return
	}
	for unix.Waitid(unix.P_PID, p.cmd.Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR {
	}
}

// Resume wakes a paused child.
func (p *Process) Resume() { p.cmd.Process.Signal(syscall.SIGCONT) }

// Usage measures the child. Of one that has ended it knows only the CPU time.
func (p *Process) Usage() Usage {
	select {
	case <-p.done:
		return Usage{CPU: p.State().UserTime() + p.State().SystemTime()}
	default:
	}
	return usageOf(p.PID())
}

// OwnUsage measures this process.
func OwnUsage() Usage { return usageOf(os.Getpid()) }

func usageOf(pid int) (u Usage) {
	// This is the clock that clock_getcpuclockid(3) names.
	var cpu unix.Timespec
	if unix.ClockGettime(^int32(pid)<<3|2, &cpu) == nil {
		u.CPU = time.Duration(cpu.Nano())
	}
	status := read(pid, "status")
	u.RSS, u.PeakRSS = kibibytes(status, "VmRSS:"), kibibytes(status, "VmHWM:")
	return u
}

// PSS is the child's proportional share of memory, in bytes.
func (p *Process) PSS() int64 { return kibibytes(read(p.PID(), "smaps_rollup"), "\nPss:") }

func read(pid int, file string) []byte {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	return text
}

func kibibytes(text []byte, label string) (n int64) {
	_, rest, _ := bytes.Cut(text, []byte(label))
	fmt.Sscan(string(rest), &n)
	return n << 10
}

// Map returns a file of the given size, created if need be, as memory that outlasts the process.
func Map(path string, size int) ([]byte, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if err := f.Truncate(int64(size)); err != nil {
		return nil, err
	}
	return unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// An Alarm wakes a goroutine within microseconds of a time. Go's own timers can be a
// millisecond late, which would count towards every wait that the lab measures.
type Alarm struct {
	fd   int
	file *os.File
}

// NewAlarm returns an alarm for one goroutine.
func NewAlarm() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_REALTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &Alarm{fd, os.NewFile(uintptr(fd), "alarm")}, nil
}

// SleepUntil returns at once if the time has passed.
func (a *Alarm) SleepUntil(t time.Time) error {
	if !t.After(time.Now()) {
		return nil
	}
	if err := unix.TimerfdSettime(a.fd, unix.TFD_TIMER_ABSTIME, &unix.ItimerSpec{Value: unix.NsecToTimespec(t.UnixNano())}, nil); err != nil {
		return os.NewSyscallError("timerfd_settime", err)
	}
	_, err := a.file.Read(make([]byte, 8))
	return err
}
