package results

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/abspath"
	"farsnap/internal/base/config"
	"farsnap/internal/worker/mounts"
)

// CheckDefault fails if a Spec leaves out its directory, and this worker has no default place.
func CheckDefault(cfg *config.Config, specs []Spec) error {
	if cfg.Agent != nil && cfg.Agent.Results == "" && slices.ContainsFunc(specs, func(s Spec) bool { return s.Dir == "" }) {
		return errors.New("this machine has no default place for results; write PATH=DIR, or ask the administrator to set agent.results")
	}
	return nil
}

// Dir is a directory for results.
type Dir struct {
	Path string
	// Own is the user's directory of the default place, if Path lies in that.
	Own string
}

// Dirs returns one for each Spec, which must have passed CheckDefault. For the default place that is the user's own
// directory there. Binds goes further down, since paths that lead to one place must get one directory.
func Dirs(cfg *config.Config, uid uint32, specs []Spec) (dirs []Dir) {
	own := filepath.Join(cfg.Agent.Results, strconv.FormatUint(uint64(uid), 10))
	for _, s := range specs {
		if s.Dir != "" {
			dirs = append(dirs, Dir{Path: s.Dir})
		} else {
			dirs = append(dirs, Dir{Path: own, Own: own})
		}
	}
	return dirs
}

// Open makes the directory if it is missing. It must run as the user, and fails unless they can write there.
func (d Dir) Open(at string) (*os.File, error) {
	if err := checkOutside(d.Path, at); err != nil {
		return nil, err
	}
	mode := fs.FileMode(0o700)
	if d.Own != "" {
		if err := makeOwn(d.Own); err != nil {
			return nil, err
		}
		mode = 0o755 // as they should be at the source. Own is closed.
	}
	err := os.MkdirAll(d.Path, mode)
	if err == nil {
		if err = unix.Access(d.Path, unix.W_OK|unix.X_OK); err != nil {
			err = &fs.PathError{Op: "write in", Path: d.Path, Err: err}
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%w; give a directory that you can write, on the site's shared file system", err)
	}
	return mounts.OpenDir(d.Path)
}

// checkOutside comes before anything is made. In a writable view that would succeed, and the results would go with the layer.
func checkOutside(dir, at string) error {
	view, err := filepath.EvalSymlinks(at)
	if err != nil {
		return err
	}
	for above := dir; above != filepath.Dir(above); above = filepath.Dir(above) {
		if resolved, err := filepath.EvalSymlinks(above); err == nil && abspath.Within(resolved, view) {
			return inViewError(dir)
		} else if err == nil {
			break
		}
	}
	return nil
}

// CheckPlace fails unless a default place exists, and keeps its users' directories from one another.
func CheckPlace(place string) error {
	info, err := os.Stat(place)
	switch {
	case err != nil:
		return err
	case !info.IsDir():
		return fmt.Errorf("%s is no directory", place)
	case info.Mode()&0o022 != 0 && info.Mode()&fs.ModeSticky == 0:
		return fmt.Errorf("%s lacks the sticky bit, so one user can replace another's directory", place)
	}
	return nil
}

// makeOwn refuses a directory or link that another user has made first. The administrator may put a link there.
func makeOwn(own string) error {
	err := CheckPlace(filepath.Dir(own))
	if err == nil {
		err = os.Mkdir(own, 0o700)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("the default place for results: %w; write PATH=DIR, or ask the administrator to run `farsnap doctor` here", err)
	}
	var name, dir unix.Stat_t
	if err := errors.Join(unix.Lstat(own, &name), unix.Stat(own, &dir)); err != nil {
		return &fs.PathError{Op: "stat", Path: own, Err: err}
	}
	if user := uint32(os.Geteuid()); dir.Uid != user || name.Uid != user && name.Uid != 0 {
		return fmt.Errorf("your default place for results, %q, belongs to another user; write PATH=DIR, or ask the administrator to remove it", own)
	}
	return nil
}

// Identify opens the directories, and returns their inode numbers. It fails unless those are the same as
// before, if there was a before.
func Identify(dirs []Dir, at string, before []uint64) (inodes []uint64, _ error) {
	for i, d := range dirs {
		dir, err := d.Open(at)
		if err != nil {
			return nil, err
		}
		var stat unix.Stat_t
		var disk unix.Statfs_t
		if err := errors.Join(unix.Fstat(int(dir.Fd()), &stat), unix.Fstatfs(int(dir.Fd()), &disk), dir.Close()); err != nil {
			return nil, &fs.PathError{Op: "stat", Path: d.Path, Err: err}
		}
		switch disk.Type {
		case unix.FUSE_SUPER_MAGIC: // It may make its numbers up.
			stat.Ino = 0
		case unix.TMPFS_MAGIC: // Each counts from 1. Other devices' numbers can change, as when an automounter has let one go.
			stat.Ino += stat.Dev << 32
		}
		if i < len(before) && before[i] != stat.Ino {
			return nil, fmt.Errorf("%.300q is another directory than when the job started, as in a job's private /tmp; give one that stays", d.Path)
		}
		inodes = append(inodes, stat.Ino)
	}
	return inodes, nil
}

// Foresee is for a machine that submits a job. It refuses a directory that is there and won't do,
// and warns of one that couldn't be made from here, since the job's nodes may have other mounts.
func Foresee(warnings io.Writer, specs []Spec) error {
	for _, s := range specs {
		if s.Dir == "" {
			continue
		}
		nearest := s.Dir
		err := unix.Access(nearest+"/", unix.W_OK|unix.X_OK)
		for errors.Is(err, unix.ENOENT) && nearest != "/" {
			nearest = filepath.Dir(nearest)
			err = unix.Access(nearest+"/", unix.W_OK|unix.X_OK)
		}
		switch {
		case err == nil:
		case nearest == s.Dir && !errors.Is(err, unix.EROFS):
			return fmt.Errorf("%.300q: %w; give a directory that you can write", s.Dir, err)
		default:
			fmt.Fprintf(warnings, "farsnap: you can't write in %.300q on this machine (%v); the job fails unless its nodes can have %.300q\n", nearest, err, s.Dir)
		}
	}
	return nil
}
