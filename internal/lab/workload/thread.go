package workload

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// inside runs work on a thread that has entered the view, and that ends with it.
func (v *View) inside(work func() error) error {
	if v.Enter == nil {
		return work()
	}
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == os.Getpid() { // The main thread can't end, and stands for the process.
			defer runtime.UnlockOSThread()
			done <- v.inside(work)
			return
		}
		err := v.Enter()
		if err == nil {
			err = work()
		}
		done <- err
	}()
	return <-done
}
