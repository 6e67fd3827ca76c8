package goruntime

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// Anywhere stands for all the cores that a thread had before it was bound.
const Anywhere = -1

// Binding keeps the goroutine that uses it on one core. The zero value is Anywhere, and must be that again when the goroutine ends.
type Binding struct {
	bound bool
	core  int
	usual unix.CPUSet
}

// MoveTo costs nothing unless the core has changed. It stays where it is if the kernel refuses that core.
func (b *Binding) MoveTo(core int) {
	switch {
	case core == Anywhere && b.bound:
		b.bound = false
		_ = unix.SchedSetaffinity(0, &b.usual) // It fails only if a cpuset has taken them all, and has then given others.
		runtime.UnlockOSThread()
	case core == Anywhere, b.bound && core == b.core:
	case b.bound || unix.SchedGetaffinity(0, &b.usual) == nil:
		if !b.bound {
			runtime.LockOSThread()
		}
		b.bound, b.core = true, core
		var only unix.CPUSet
		only.Set(core)
		_ = unix.SchedSetaffinity(0, &only)
	}
}
