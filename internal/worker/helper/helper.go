// Package helper starts this program again for one small job that needs a
// process of its own: one that outlives its parent, or has new namespaces.
package helper

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
)

// Helper is a job that a copy of this program can do.
type Helper string

// ExitError is a failure with an exit status other than 1.
type ExitError struct {
	Err    error
	Status int
}

func (e ExitError) Error() string { return e.Err.Error() }

// Define names a job, and must initialise a package-level variable. In a process
// that was started for that job, it does the job on the main thread and exits,
// before the rest of the program has spent time on its own set-up.
func Define(name string, job func(args []string) error) Helper {
	if os.Args[0] != name {
		return Helper(name)
	}
	_ = os.WriteFile("/proc/self/comm", []byte(name), 0) // Otherwise top and systemd call it "exe".
	exit := ExitError{}
	if err := job(os.Args[1:]); err != nil {
		exit.Status = 1
		errors.As(err, &exit)
		fmt.Fprintln(os.Stderr, "farsnap:", err)
	}
	os.Exit(exit.Status)
	return ""
}

// Path is this very program, even if an upgrade has replaced its file.
const Path = "/proc/self/exe"

// Args returns the arguments with which the program at Path does the job.
func (h Helper) Args(args ...string) []string { return append([]string{string(h)}, args...) }

// Command returns the command that does the job.
func (h Helper) Command(args ...string) *exec.Cmd {
	return &exec.Cmd{Path: Path, Args: h.Args(args...)}
}
