package job

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"farsnap/internal/worker/helper"
	"farsnap/internal/worker/mounts"
	"farsnap/internal/worker/results"
)

// The statuses that shells give for these cases.
const (
	statusNotExecutable = 126
	statusNotFound      = 127
)

// entry is the order to the helper that shows a view and then becomes the command.
// The helper may have a capability that its caller lacks, so no part of an entry is
// trusted.
type entry struct {
	views   []showing
	gate    *os.File // a pipe that is closed once the command may start
	report  *os.File // a socket for sendPlace
	dir     string
	command []string

	// What the start of a privileged program resets: in the kernel, the loader or Go's runtime.
	parent     int
	stackLimit uint64
	env        []string
}

// showing is a view, and where it is to be.
type showing struct {
	tree    *os.File
	at      string
	results []results.Bind
}

const (
	// entryVersion is the first argument. The helper may be of another release.
	entryVersion = "v3"
	// entryFields is the number of arguments before those of the views, which have viewFields each. The command follows.
	entryFields, viewFields = 5, 2
	// carried comes before each of the command's variables in the helper's environment.
	carried = "_"
)

// files returns those that the helper inherits.
func (e entry) files() []*os.File {
	files := []*os.File{e.gate, e.report}
	for _, v := range e.views {
		files = append(files, v.tree)
	}
	return files
}

// helperCommand returns the command with which a copy of this program carries e out.
func (e entry) helperCommand(program string) *exec.Cmd {
	var stack unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_STACK, &stack) // It fails only for a bad resource.
	var fds []string
	for _, file := range e.files() {
		fds = append(fds, fmt.Sprint(file.Fd()))
	}
	args := []string{entryVersion, strings.Join(fds, ","), e.dir, strconv.Itoa(os.Getpid()), strconv.FormatUint(stack.Cur, 10)}
	for _, v := range e.views {
		args = append(args, v.at, results.Encode(v.results))
	}
	cmd := helper.Helper(helper.Entrance).Command(append(args, e.command...)...)
	cmd.Path, cmd.Env = program, []string{}
	for _, setting := range e.env {
		cmd.Env = append(cmd.Env, carried+setting)
	}
	return cmd
}

func parseEntry(args []string) (e entry, err error) {
	if len(args) <= entryFields || args[0] != entryVersion {
		return e, errors.New("these aren't its arguments")
	}
	var files []*os.File
	for number := range strings.SplitSeq(args[1], ",") {
		file, err := inherited(number)
		if err != nil {
			return e, err
		}
		// Once one was closed, the other would be whatever this process opened next.
		if slices.ContainsFunc(files, func(earlier *os.File) bool { return earlier.Name() == file.Name() }) {
			return e, errors.New("a descriptor is given twice")
		}
		files = append(files, file)
	}
	count, rest := len(files)-2, args[entryFields:]
	if count < 1 || count > MaxTrees || len(rest) <= count*viewFields {
		return e, errors.New("it lacks a view or a command")
	}
	e = entry{gate: files[0], report: files[1], dir: args[2], command: rest[count*viewFields:]}
	for i, tree := range files[2:] {
		binds, err := results.Decode(rest[i*viewFields+1])
		if err != nil {
			return e, err
		}
		e.views = append(e.views, showing{tree, rest[i*viewFields], binds})
	}
	var parentErr, stackErr error
	e.parent, parentErr = strconv.Atoi(args[3])
	e.stackLimit, stackErr = strconv.ParseUint(args[4], 10, 64)
	if err := cmp.Or(parentErr, stackErr); err != nil {
		return e, err
	}
	for _, setting := range os.Environ() {
		if setting, found := strings.CutPrefix(setting, carried); found {
			e.env = append(e.env, setting)
		}
	}
	return e, nil
}

// inherited returns a descriptor that is open already. That can't be of a mount in the
// namespace to come, which could be moved away to show what it hides.
func inherited(number string) (*os.File, error) {
	fd, err := strconv.ParseUint(number, 10, 31)
	if err == nil {
		_, err = unix.FcntlInt(uintptr(fd), unix.F_GETFD, 0)
	}
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), fmt.Sprint("descriptor ", fd)), nil
}

var _ = helper.Define(helper.Entrance, func(args []string) error {
	e, err := parseEntry(args)
	if err != nil {
		return fmt.Errorf("%s: %w; only `farsnap run` starts it, so restart the agent if they are of different releases", helper.Entrance, err)
	}
	if err := e.restore(); err != nil {
		return err
	}
	_, _ = io.Copy(io.Discard, e.gate)
	e.gate.Close()
	workingDir, _ := unix.Getwd()
	if helper.MayRaise() {
		err = e.show()
	} else if tops := e.shown(); tops != nil {
		for _, top := range tops {
			err = cmp.Or(err, e.announce(top, func(*os.File) error { return nil }))
		}
	} else {
		return e.retryInUserNamespace()
	}
	if err != nil {
		return err
	}
	for _, v := range e.views {
		if err := results.Attach(v.tree, v.at, v.results); err != nil {
			return err
		}
		results.WarnOfHidden(os.Stderr, v.results, v.at)
		v.tree.Close()
	}
	e.report.Close()
	// The user chose what the view hides, such as /etc, so no program may trust it.
	// This is the protection, and not the check of the mount's type, which a user can imitate.
	if os.Geteuid() != 0 {
		if err := helper.Renounce(); err != nil {
			return err
		}
	}
	for _, v := range e.views {
		if err := enter(cmp.Or(e.dir, workingDir), v.at); err != nil {
			return err
		}
	}
	return become(e.command, e.env)
})

func (e entry) restore() error {
	var stack unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_STACK, &stack)
	stack.Cur = min(e.stackLimit, stack.Max)
	err := cmp.Or(unix.Setrlimit(unix.RLIMIT_STACK, &stack), unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0))
	switch {
	case err != nil:
		return err
	case os.Getppid() != e.parent:
		return errors.New("`farsnap run` has ended")
	}
	return nil
}

// shown returns the tops of these very views if all are in place, as they are for a job that joins
// the pin of the shell that it is started from. A job with results needs a namespace of its own all the same.
func (e entry) shown() (tops []*os.File) {
	for _, v := range e.views {
		top, _ := mounts.OpenDir(v.at) // Stat fails for nil.
		wanted, treeErr := v.tree.Stat()
		found, atErr := top.Stat()
		if treeErr != nil || atErr != nil || !os.SameFile(wanted, found) || len(v.results) > 0 {
			top.Close()
			return nil
		}
		tops = append(tops, top)
	}
	return tops
}

// show moves this thread to a mount namespace of its own, with the views in it.
func (e entry) show() error {
	if err := helper.Raised(e.separate); err != nil {
		return fmt.Errorf("show the view at %q: %w", e.views[0].at, err)
	}
	for _, v := range e.views {
		at, err := filepath.EvalSymlinks(v.at)
		if err == nil {
			err = e.announce(v.tree, func(root *os.File) error {
				return helper.Raised(func() error { return v.attach(root, at) })
			})
		}
		if err != nil {
			return fmt.Errorf("show the view at %q: %w", v.at, err)
		}
	}
	return nil
}

// announce tells `run` what to watch, once attach has put tree in place.
func (e entry) announce(tree *os.File, attach func(root *os.File) error) error {
	namespace, err := os.Open("/proc/thread-self/mountinfo") // now, since the view may cover /proc
	if err != nil {
		return err
	}
	defer namespace.Close()
	root, err := mounts.OpenDir("/")
	if err != nil {
		return err
	}
	defer root.Close()
	if err = attach(root); err == nil {
		sendPlace(e.report, tree, root, namespace)
	}
	return err
}

func (e entry) separate() error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return mounts.NamespaceError(err)
	}
	// Mounts go on arriving from outside, and ours stays in here.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return mounts.NamespaceError(err)
	}
	for _, v := range e.views {
		if err := mounts.Shelter(v.at); err != nil {
			return err
		}
	}
	return nil
}

func (v showing) attach(root *os.File, at string) error {
	// Ours stays in here only below the root, and after a chroot some paths lead out of it.
	fd, err := unix.Openat2(int(root.Fd()), at,
		&unix.OpenHow{Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_SYMLINKS})
	if err != nil {
		return err
	}
	dir := os.NewFile(uintptr(fd), at)
	defer dir.Close()
	return mounts.AttachView(v.tree, dir)
}

// retryInUserNamespace is for a caller whom the kernel grants no file capability.
// Such a namespace can map only the caller: its owner may become any user in it.
func (e entry) retryInUserNamespace() error {
	fmt.Fprintln(os.Stderr, "farsnap: other users' files will show as nobody's, since this process may gain no privilege; "+
		"for true owners, start outside of any other view, sandbox or debugger, or have root run `farsnap doctor`")
	uid, gid := os.Geteuid(), os.Getegid()
	attributes := &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWUSER, AmbientCaps: []uintptr{unix.CAP_SYS_ADMIN},
		UidMappings: []syscall.SysProcIDMap{{ContainerID: uid, HostID: uid, Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: gid, HostID: gid, Size: 1}},
	}
	status, err := e.supervise(context.Background(), helper.Path, attributes, make(chan os.Signal, signalRoom))
	if err != nil {
		return mounts.NamespaceError(err)
	}
	status.Exit()
	return nil
}

// enter goes to dir afresh if the view now hides it. Staying in the hidden one would
// make relative and absolute paths name two trees.
func enter(dir, at string) error {
	top, err := filepath.EvalSymlinks(at)
	if err != nil {
		return err
	}
	if dir != at && !strings.HasPrefix(dir+"/", top+"/") {
		return nil
	}
	if err := os.Chdir(dir); err != nil {
		return fmt.Errorf("the view hides the working directory: %w; start from another one", err)
	}
	return nil
}

// become returns only if the command can't be started.
func become(command, env []string) error {
	for _, setting := range env {
		if path, found := strings.CutPrefix(setting, "PATH="); found {
			_ = os.Setenv("PATH", path) // for LookPath
		}
	}
	program, err := exec.LookPath(command[0])
	if err == nil || errors.Is(err, exec.ErrDot) {
		err = &fs.PathError{Op: "exec", Path: program, Err: syscall.Exec(program, command, env)}
		if errors.Is(err, fs.ErrNotExist) { // LookPath has found the program itself.
			err = fmt.Errorf("%w: the program is there, but its interpreter isn't; %s", err, interpreterRemedy(program))
		}
	}
	if errors.Is(err, exec.ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
		return helper.ExitError{Err: err, Status: statusNotFound}
	}
	return helper.ExitError{Err: err, Status: statusNotExecutable}
}

func interpreterRemedy(program string) string {
	if file, err := os.Open(program); err == nil {
		defer file.Close()
		if line, _ := bufio.NewReader(file).ReadSlice('\n'); bytes.HasSuffix(line, []byte("\r\n")) {
			return "its first line ends in CRLF, so save it with Unix line endings"
		}
	}
	return "a conda or venv environment needs --at to be the tree's path at the source"
}
