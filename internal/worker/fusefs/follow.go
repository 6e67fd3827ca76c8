package fusefs

import (
	"bytes"
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"
)

var allCores = func() (set unix.CPUSet) { _ = unix.SchedGetaffinity(0, &set); return set }()

type binding struct {
	core int // plus one
	text [1024]byte
}

func (b *binding) follow(t thread) {
	core := -1
	if t != 0 {
		if fd, err := unix.Open(fmt.Sprintf("/proc/%d/task/%d/stat", t, t), unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
			n, _ := unix.Read(fd, b.text[:])
			unix.Close(fd)
			text := b.text[:max(n, 0)]
			if fields := bytes.Fields(text[bytes.LastIndexByte(text, ')')+1:]); len(fields) > 36 {
				core, _ = strconv.Atoi(string(fields[36]))
			}
		}
	}
	if core+1 == b.core {
		return
	}
	set := allCores
	if b.core = core + 1; core >= 0 {
		set.Zero()
		set.Set(core)
	}
	_ = unix.SchedSetaffinity(0, &set)
}
