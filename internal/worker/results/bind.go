package results

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/abspath"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/helper"
	"farsnap/internal/worker/mounts"
)

// Variable tells a job where its results are, as Lines.
const Variable = "FARSNAP_RESULTS"

// Bind is a directory, and its place in a view.
type Bind struct {
	Dir   Dir
	Place string // from the job's --at, without links
	Hides string // what has files there, if anything
}

// Binds joins the directories of Specs with the places that the agent has found for them. An outer place comes before those in it.
// subtree is the directory of the tree that the job's --at shows.
func Binds(dirs []Dir, places []*pb.ResultsPlace, subtree string) (binds []Bind, _ error) {
	if len(places) != len(dirs) {
		return nil, errors.New("this worker's agent has found no places for the results; root can restart `farsnap agent`")
	}
	for i, place := range places {
		b := Bind{Dir: dirs[i], Place: string(place.Path)}
		if b.Dir.Own != "" {
			b.Dir.Path = filepath.Join(b.Dir.Own, subtree, b.Place)
		}
		if place.Hides {
			b.Hides = "the snapshot"
		}
		switch at, found := slices.BinarySearchFunc(binds, b, func(a, b Bind) int { return strings.Compare(a.Place, b.Place) }); {
		case !found:
			binds = slices.Insert(binds, at, b)
		case binds[at].Dir != b.Dir:
			return nil, twiceError(b.Place)
		}
	}
	return binds, nil
}

// Encode gives binds as one argument of a command. Paths needn't be UTF-8.
func Encode(binds []Bind) string {
	var fields []string
	for _, b := range binds {
		fields = append(fields, b.Place, b.Dir.Path, b.Dir.Own, b.Hides)
	}
	return base64.StdEncoding.EncodeToString([]byte(strings.Join(fields, "\x00")))
}

// Decode undoes Encode.
func Decode(argument string) (binds []Bind, _ error) {
	text, err := base64.StdEncoding.DecodeString(argument)
	for fields := strings.Split(string(text), "\x00"); len(fields) >= 4; fields = fields[4:] {
		binds = append(binds, Bind{Place: fields[0], Dir: Dir{Path: fields[1], Own: fields[2]}, Hides: fields[3]})
	}
	return binds, err
}

// Describe returns the value of Variable.
func Describe(binds []Bind, at string) string {
	var specs []Spec
	for _, b := range binds {
		specs = append(specs, Spec{filepath.Join(at, b.Place), b.Dir.Path})
	}
	return Lines(specs)
}

// WarnOfHidden tells a job what it won't see.
func WarnOfHidden(out io.Writer, binds []Bind, at string) {
	for _, b := range binds {
		if b.Hides != "" {
			fmt.Fprintf(out, "farsnap: %.300q shows the results in %.300q, which hide what %s has there\n", filepath.Join(at, b.Place), b.Dir.Path, b.Hides)
		}
	}
}

// Attach binds the directories below top, which is the job's --at. The calling thread must be the user's,
// in the job's own mount namespace, and able to raise CAP_SYS_ADMIN. It looks up no path with that.
// It notes in each Bind whether it hides files of a layer, of which the agent knows nothing.
func Attach(top *os.File, at string, binds []Bind) error {
	for i, b := range binds {
		if err := binds[i].attach(top, at, binds[i+1:]); err != nil {
			return fmt.Errorf("the results at %.300q: %w", filepath.Join(at, b.Place), err)
		}
	}
	return nil
}

func (b *Bind) attach(top *os.File, at string, later []Bind) error {
	dir, err := b.Dir.Open(at)
	if err != nil {
		return err
	}
	defer dir.Close()
	place, err := openPlace(top, split(b.Place))
	if err != nil {
		return fmt.Errorf("%w; the job's layer, or an outer directory of its results, must have room for a directory there", err)
	}
	defer place.Close()
	if b.Hides == "" && b.hidesLayer(place, later) {
		b.Hides = "the job's layer"
	}
	return helper.Raised(func() error {
		bound, err := clone(dir)
		if err != nil {
			return err
		}
		defer bound.Close()
		return mounts.Attach(bound, place)
	})
}

// hidesLayer passes over the directories that only lead to later places.
func (b *Bind) hidesLayer(place *os.File, later []Bind) bool {
	var disk unix.Statfs_t
	if unix.Fstatfs(int(place.Fd()), &disk) != nil || disk.Type != unix.OVERLAYFS_SUPER_MAGIC {
		return false
	}
	fd, err := unix.Openat(int(place.Fd()), ".", unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil { // The job couldn't have listed it either.
		return false
	}
	dir := os.NewFile(uintptr(fd), b.Place)
	defer dir.Close()
	names, _ := dir.Readdirnames(len(later) + 1) // A failed listing fails the job.
	return slices.ContainsFunc(names, func(name string) bool {
		return !slices.ContainsFunc(later, func(inner Bind) bool { return abspath.Within(inner.Place, b.Place+"/"+name) })
	})
}

// openPlace makes the directories that are missing where the view is covered, as by other results.
func openPlace(dir *os.File, names []string) (*os.File, error) {
	if len(names) == 0 {
		return nil, errors.New("the place has no name")
	}
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS}
	fd, err := unix.Openat2(int(dir.Fd()), names[0], &how)
	if errors.Is(err, unix.ENOENT) {
		if err = unix.Mkdirat(int(dir.Fd()), names[0], 0o755); err == nil || errors.Is(err, unix.EEXIST) {
			fd, err = unix.Openat2(int(dir.Fd()), names[0], &how)
		}
	}
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: names[0], Err: err}
	}
	next := os.NewFile(uintptr(fd), names[0])
	if len(names) == 1 {
		return next, nil
	}
	defer next.Close()
	return openPlace(next, names[1:])
}

// clone takes the mounts below dir along, since without them it would show what they hide. It only adds
// restrictions, and no mount passes between the copy and its original.
func clone(dir *os.File) (*os.File, error) {
	const whole = unix.AT_EMPTY_PATH | unix.AT_RECURSIVE
	fd, err := unix.OpenTree(int(dir.Fd()), "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|whole)
	if err != nil {
		return nil, &os.PathError{Op: "bind", Path: dir.Name(), Err: err}
	}
	err = unix.MountSetattr(fd, "", whole, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV, Propagation: unix.MS_PRIVATE})
	if err == nil {
		return os.NewFile(uintptr(fd), dir.Name()), nil
	}
	unix.Close(fd)
	if errors.Is(err, unix.ENOSYS) {
		return nil, errors.New("results need Linux 5.12 or later; write to DIR by its own path")
	}
	return nil, os.NewSyscallError("mount_setattr", err)
}
