package fusefs

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// turn is how much nicer than its process a worker's thread is. That is how a job takes its
// turn: the kernel then gives it the cores that jobs with earlier turns leave, and no core idles.
// Only the thread that answers the job is affected, so forwarding never waits for a turn.
type turn int

// processNice is the nice value that the process started with. The system call returns 20 less it.
var processNice = func() int {
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)
	return 20 - priority
}()

// take must be called on the worker's goroutine, and with zero before that ends.
func (t *turn) take(next int) {
	if next == int(*t) {
		return
	} else if *t == 0 {
		runtime.LockOSThread()
		// Any thread may become nicer, but the way back takes CAP_SYS_NICE, as this step does.
		if unix.Setpriority(unix.PRIO_PROCESS, 0, processNice-1) != nil {
			runtime.UnlockOSThread()
			return
		}
	}
	if unix.Setpriority(unix.PRIO_PROCESS, 0, processNice+next) == nil {
		*t = turn(next)
	}
	if *t == 0 {
		runtime.UnlockOSThread()
	}
}
