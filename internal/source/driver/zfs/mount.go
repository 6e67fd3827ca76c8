package zfs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// idleTime is short because a mounted snapshot keeps the operator from destroying it,
	// unloading its key or exporting its pool.
	idleTime = 3 * time.Second
	// ZFS answers EBUSY while another mount of the same snapshot is being made or taken down.
	busyPause, busyLimit = 20 * time.Millisecond, time.Minute
)

// mounts has the snapshots in use. They are mounted nowhere: no path leads to them, they
// never expire, and they end with the process.
type mounts struct {
	pool pool

	mu   sync.Mutex
	open map[snapshot]*mount
}

type mount struct {
	once sync.Once
	err  error
	top  *os.File
	root uint64 // the top's object
	gen  uint64 // the top's

	// These are guarded by mounts.mu.
	users   int
	used    time.Time
	dropped bool
}

// get must be followed by put, unless it fails.
func (ms *mounts) get(s snapshot) (*mount, error) {
	ms.mu.Lock()
	mounted := ms.open[s]
	if mounted == nil {
		mounted = &mount{}
		ms.open[s] = mounted
	}
	mounted.users++
	ms.mu.Unlock()
	mounted.once.Do(func() { mounted.err = mounted.make(ms.pool, s) })
	if mounted.err != nil {
		ms.close(func(other *mount) bool { return other == mounted })
		ms.put(mounted)
		return nil, mounted.err
	}
	return mounted, nil
}

func (ms *mounts) put(mounted *mount) {
	ms.mu.Lock()
	mounted.users, mounted.used = mounted.users-1, time.Now()
	last := mounted.dropped && mounted.users == 0
	ms.mu.Unlock()
	if last && mounted.top != nil {
		mounted.top.Close()
	}
}

// close ends the mounts that match, each when its last user has gone.
func (ms *mounts) close(match func(*mount) bool) {
	var dropped []*mount
	ms.mu.Lock()
	for s, mounted := range ms.open {
		if match(mounted) {
			delete(ms.open, s)
			mounted.dropped, mounted.users, dropped = true, mounted.users+1, append(dropped, mounted)
		}
	}
	ms.mu.Unlock()
	for _, mounted := range dropped {
		ms.put(mounted)
	}
}

func (ms *mounts) closeIdle() {
	ms.close(func(m *mount) bool { return m.users == 0 && time.Since(m.used) > idleTime })
}

func (ms *mounts) forget(s snapshot) {
	ms.mu.Lock()
	mounted := ms.open[s]
	ms.mu.Unlock()
	if mounted != nil {
		ms.close(func(other *mount) bool { return other == mounted })
	}
}

func (mounted *mount) make(p pool, s snapshot) error {
	return p.withNames(context.Background(), func(names []string) error {
		if mounted.top != nil {
			mounted.top.Close() // It may be another snapshot's.
			mounted.top = nil
		}
		fd, err := mountWhenFree(names[0], true)
		if err == nil {
			mounted.top = os.NewFile(uintptr(fd), names[0])
			mounted.root, mounted.gen, err = identify(fd)
		}
		if errors.Is(err, unix.EACCES) {
			err = errLocked
		}
		if err != nil {
			return fmt.Errorf("mount %s: %w", names[0], err)
		}
		return nil
	}, s)
}

func mountWhenFree(name string, readOnly bool) (int, error) {
	fd, err := mountNowhere(name, readOnly)
	for began := time.Now(); errors.Is(err, unix.EBUSY) && time.Since(began) < busyLimit; {
		time.Sleep(busyPause)
		fd, err = mountNowhere(name, readOnly)
	}
	return fd, err
}

// mountNowhere returns the top directory of a snapshot or dataset.
func mountNowhere(name string, readOnly bool) (int, error) {
	fs, err := unix.Fsopen("zfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fs)
	flag, attributes := "rw", unix.MOUNT_ATTR_NODEV|unix.MOUNT_ATTR_NOSUID
	if readOnly {
		flag, attributes = "ro", attributes|unix.MOUNT_ATTR_RDONLY
	}
	if err := errors.Join(unix.FsconfigSetString(fs, "source", name), unix.FsconfigSetFlag(fs, flag)); err != nil {
		return 0, err
	}
	if err := unix.FsconfigCreate(fs); err != nil {
		return 0, err
	}
	mounted, err := unix.Fsmount(fs, unix.FSMOUNT_CLOEXEC, attributes)
	if err != nil {
		return 0, err
	}
	defer unix.Close(mounted)
	return openAt(mounted, ".", unix.O_RDONLY)
}
