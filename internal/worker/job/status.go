package job

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// Status is how a command ended.
type Status struct {
	Code int // as a shell gives it
	// Interrupted says that the command died of a SIGINT to the whole group, as a Ctrl-C is.
	Interrupted bool
}

// Exit ends this process in the same way. A shell ends its script at a Ctrl-C only if its child dies of that.
func (s Status) Exit() {
	if s.Interrupted {
		runtime.LockOSThread()
		sigaction(unix.SIGINT, &action{})
		_ = unix.Tgkill(os.Getpid(), unix.Gettid(), unix.SIGINT) // A namespace's first process outlives it.
	}
	os.Exit(s.Code)
}
