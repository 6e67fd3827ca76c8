package helper

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// Entrance is the only job that a copy made by Install will do.
const Entrance = "farsnap-enter"

const (
	capabilityAttribute = "security.capability"

	sysAdmin = 1 << unix.CAP_SYS_ADMIN
	// capabilityRevision2 begins the value of that attribute. The bit that would
	// make the capability effective at once is clear.
	capabilityRevision2 = 0x02000000
)

func init() {
	if sets := capabilities(); sets[0].Permitted == sysAdmin && sets[0].Effective == 0 && os.Args[0] != Entrance {
		fmt.Fprintln(os.Stderr, "farsnap: this copy of the program only serves `farsnap run`; use the installed one")
		os.Exit(1)
	}
}

// Install copies this program to path, with leave to raise CAP_SYS_ADMIN. Until it
// calls Raised, the copy has no more rights than the user who runs it.
func Install(path string) error {
	dir := filepath.Dir(path)
	err := os.Mkdir(dir, 0o711)
	if err == nil {
		err = os.Chmod(dir, 0o711) // whatever the umask
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	program, err := os.Open(Path)
	if err != nil {
		return err
	}
	defer program.Close()
	// A child that was forked now would have the file open for writing until its exec,
	// and nobody could run it meanwhile.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	file, err := renameio.NewPendingFile(path, renameio.WithStaticPermissions(0o755), renameio.WithTempDir(dir))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if _, err := io.Copy(file, program); err != nil {
		return err
	}
	value, _ := binary.Append(nil, binary.LittleEndian, [5]uint32{capabilityRevision2, sysAdmin})
	if err := unix.Fsetxattr(int(file.Fd()), capabilityAttribute, value, 0); err != nil {
		return os.NewSyscallError("set a file capability", err)
	}
	return file.CloseAtomicallyReplace()
}

// Uninstall removes the copies that Install has made for path, and their directory if it has nothing else.
// They lose the capability first, since a user can go on running a file that they have open.
func Uninstall(path string) error {
	dir, name := filepath.Split(path)
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, file := range files {
		if file.Name() != name && !strings.HasPrefix(file.Name(), "."+name) {
			continue
		}
		if err := unix.Lremovexattr(dir+file.Name(), capabilityAttribute); err != nil && !errors.Is(err, unix.ENODATA) && !errors.Is(err, unix.ENOTSUP) {
			return fmt.Errorf("take the capability from %s in %s: %w", file.Name(), dir, err)
		}
		err = errors.Join(err, os.Remove(dir+file.Name()))
	}
	_ = unix.Rmdir(dir) // What else it has is the site's.
	return err
}

// Has reports whether a capability is effective on this thread.
func Has(capability int) bool {
	return capabilities()[capability/32].Effective&(1<<(capability%32)) != 0
}

// MayRaise reports whether this thread is permitted CAP_SYS_ADMIN.
func MayRaise() bool { return capabilities()[0].Permitted&sysAdmin != 0 }

// Raised runs fn with CAP_SYS_ADMIN effective on this thread, and from then on no other
// process of the user can trace this one. fn must write to no descriptor that the user
// chose, such as the standard error: some files obey a writer who has the capability.
func Raised(fn func() error) error { return RaisedTo(sysAdmin, fn) }

// RaisedTo is Raised for any set of the first 32 capabilities.
func RaisedTo(set uint32, fn func() error) (err error) {
	if err := unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	before := capabilities()
	raised := before
	raised[0].Effective |= set
	if err := setCapabilities(raised); err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, setCapabilities(before)) }()
	return fn()
}

// Lower leaves this thread's CAP_SYS_ADMIN, if it has that, to Raised.
func Lower() error {
	sets := capabilities()
	sets[0].Effective &^= sysAdmin
	return setCapabilities(sets)
}

// Renounce takes every capability from this thread, and keeps the programs that it
// runs from gaining any right by their setuid bits or file capabilities.
func Renounce() error {
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	return setCapabilities([2]unix.CapUserData{}) // The ambient set goes with the permitted.
}

func capabilities() (sets [2]unix.CapUserData) {
	_ = unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]) // It fails only for a bad header.
	return sets
}

func setCapabilities(sets [2]unix.CapUserData) error {
	return os.NewSyscallError("capset", unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]))
}
