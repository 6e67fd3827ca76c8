package zfs

import (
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
	device device

	mu   sync.Mutex
	open map[uint64]*mount // by guid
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
func (ms *mounts) get(m *member) (*mount, error) {
	ms.mu.Lock()
	mounted := ms.open[m.guid]
	if mounted == nil {
		mounted = &mount{}
		ms.open[m.guid] = mounted
	}
	mounted.users++
	ms.mu.Unlock()
	mounted.once.Do(func() { mounted.err = mounted.make(ms.device, m) })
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
	for guid, mounted := range ms.open {
		if match(mounted) {
			delete(ms.open, guid)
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

func (ms *mounts) forget(guid uint64) {
	ms.mu.Lock()
	mounted := ms.open[guid]
	ms.mu.Unlock()
	if mounted != nil {
		ms.close(func(other *mount) bool { return other == mounted })
	}
}

// make mounts by name, so it checks the name before and after.
func (mounted *mount) make(d device, m *member) error {
	if err := d.check(m); err != nil {
		return err
	}
	fd, err := mountNowhere(m.name)
	for began := time.Now(); errors.Is(err, unix.EBUSY) && time.Since(began) < busyLimit; {
		time.Sleep(busyPause)
		fd, err = mountNowhere(m.name)
	}
	if err == nil {
		mounted.top = os.NewFile(uintptr(fd), m.name)
		mounted.root, mounted.gen, err = identify(fd)
	}
	if moved := d.check(m); moved != nil {
		return moved
	} else if errors.Is(err, unix.EACCES) {
		err = errLocked
	}
	if err != nil {
		return fmt.Errorf("mount %s: %w", m.name, err)
	}
	return nil
}

// mountNowhere returns a snapshot's top directory.
func mountNowhere(snapshot string) (int, error) {
	fs, err := unix.Fsopen("zfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fs)
	if err := errors.Join(unix.FsconfigSetString(fs, "source", snapshot), unix.FsconfigSetFlag(fs, "ro")); err != nil {
		return 0, err
	}
	if err := unix.FsconfigCreate(fs); err != nil {
		return 0, err
	}
	mounted, err := unix.Fsmount(fs, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_RDONLY|unix.MOUNT_ATTR_NODEV|unix.MOUNT_ATTR_NOSUID)
	if err != nil {
		return 0, err
	}
	defer unix.Close(mounted)
	return openAt(mounted, ".", unix.O_RDONLY)
}
