package goruntime

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// Anywhere stands for all the cores that a thread would have if it weren't bound.
const Anywhere = -1

// Binding keeps the goroutine that uses it on one core. The zero value is Anywhere, and must be that again when the goroutine ends.
type Binding struct {
	bound bool
	core  int
	usual unix.CPUSet
	left  unix.CPUSet // the thread's after the last move
}

// MoveTo costs nothing unless the core has changed. It stays where it is if the kernel refuses that core.
func (b *Binding) MoveTo(core int) {
	if b.bound && core == b.core || !b.bound && core == Anywhere {
		return
	} else if !b.bound {
		runtime.LockOSThread()
	}
	var found unix.CPUSet
	known := unix.SchedGetaffinity(0, &found) == nil // It isn't on a machine with more cores than a set has.
	if !b.bound || found != b.left {                 // An operator may have given it other cores meanwhile.
		b.usual = found
	}
	b.bound, b.core, b.left = core != Anywhere, core, found
	if !b.bound {
		_ = unix.SchedSetaffinity(0, &b.usual) // It fails only if a cpuset has taken them all, and has then given others.
		runtime.UnlockOSThread()
		return
	}
	var only unix.CPUSet
	only.Set(core)
	if known && unix.SchedSetaffinity(0, &only) == nil {
		b.left = only
	}
}
