package directory

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
	"farsnap/internal/model/tree"
)

// A seal is the site's word that a directory is whole, and of where it comes in the order. It is a file
// beside the directory. One inside would show in views, travel into the next copy, and could be planted
// through the live tree. It describes the very inodes that were synced, so it vouches for no other
// directory, and not for its own once that has been written to.
const (
	sealPrefix = ".farsnap-seal-"
	namedSeal  = sealPrefix + "name-"
	sealFormat = 2
)

var (
	errUnsealed = errors.New("it may be half made, since it is no read-only snapshot and wasn't published")
	errEdited   = errors.New("it may be half made, since it has changed after it was published")
)

type seal struct {
	// Published is later than that of any other seal that was in the folder, whatever the clocks say.
	Published time.Time `json:"published"`
	Birth     int64     `json:"birth,omitempty"`
	Subvolume uuid.UUID `json:"subvolume,omitzero"`
	// TopChanged is the ctime of a file system's own top, which no rename changes. Other seals lack it.
	TopChanged int64 `json:"top_changed,omitempty"`
	fingerprint
}

// fingerprint shows any change below a top. The top itself may be renamed.
type fingerprint struct {
	Marks tree.Digest `json:"marks"`
	// TopMarks has only the names in the top, which every walk sees. Format 1 lacks it.
	TopMarks tree.Digest `json:"top_marks,omitzero"`
	// Partial says that some directory couldn't be listed.
	Partial bool `json:"partial,omitempty"`
	// Changed is the newest ctime, in nanoseconds.
	Changed int64 `json:"changed"`
}

func (f *fingerprint) add(e entry) {
	if e.Parent != 0 && !e.foreign {
		f.Marks, f.Changed = f.Marks.Add(changeMark(e)), max(f.Changed, e.Ctime.Time().UnixNano())
		if e.isInTop() {
			f.TopMarks = f.TopMarks.Add(changeMark(e))
		}
	}
}

// covers reports whether a walk found the tree as it was sealed. If either walk missed a directory,
// their marks can't be compared, and then no file that was seen may have changed since. A deletion
// changes its directory, so only one in the top needs more.
func (s *seal) covers(found fingerprint) bool {
	if s.Partial || found.Partial {
		return found.Changed <= max(s.Changed, s.Published.UnixNano()) && cmp.Or(s.TopMarks, found.TopMarks) == found.TopMarks
	}
	return found.Marks == s.Marks
}

// isUnchanged is covers, but exact unless only one of the walks missed a directory, as when root publishes after another user.
func (s *seal) isUnchanged(found fingerprint) bool {
	return s.Marks == found.Marks || s.Partial != found.Partial && s.covers(found)
}

// sealPath names a directory's seal by its inode, so that the seal follows a rename, and other machines find
// it too. The tops of subvolumes share one number, so they go by UUID. So do those of mounts, which go by name.
func sealPath(dir string) (string, error) {
	var name string
	st, err := lstat(dir)
	switch {
	case err != nil:
		return "", err
	case isMountRoot(&st) || isAutomount(dir):
		return mountSealPath(dir), nil
	case st.Ino == btrfsTop:
		t, err := openTop(dir)
		if err != nil {
			return "", err
		}
		t.Close()
		name = sealPrefix + t.Subvolume.String()
	default:
		name = fmt.Sprint(sealPrefix, st.Ino)
	}
	return filepath.Join(filepath.Dir(dir), name), nil
}

func mountSealPath(dir string) string {
	return filepath.Join(filepath.Dir(dir), fmt.Sprintf("%s%016x", namedSeal, hash(filepath.Base(dir))))
}

func isSeal(name string) bool { return strings.HasPrefix(name, sealPrefix) }

// sealOf returns a directory's seal, or nil if it has none. Besides root and this process's user, only
// the owner of the folder of matches may have written it, who could replace any match anyway.
func sealOf(dir string, folderOwner uint32) (*seal, error) {
	path, err := sealPath(dir)
	if err != nil {
		return nil, err
	}
	s, err := loadSeal(path, folderOwner)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return s, err
}

func loadSeal(path string, folderOwner uint32) (*seal, error) {
	// It is checked and read through one descriptor, which opens no pipe or device.
	fd, err := unix.Open(path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	var st unix.Stat_t
	if err == nil {
		defer unix.Close(fd)
		err = unix.Fstat(fd, &st)
	}
	var s seal
	switch {
	case err != nil:
	case st.Uid != 0 && int(st.Uid) != os.Geteuid() && st.Uid != folderOwner:
		err = fmt.Errorf("it belongs to uid %d, and only root, the source's user and the folder's owner may publish", st.Uid)
	case st.Mode&unix.S_IFMT != unix.S_IFREG || st.Mode&0o022 != 0:
		err = errors.New("it is no file that only its owner can write")
	default:
		err = durable.LoadSince(fmt.Sprintf("/proc/self/fd/%d", fd), 1, sealFormat, &s)
	}
	if err != nil {
		return nil, fmt.Errorf("its seal %q doesn't count: %w", path, err)
	}
	return &s, nil
}

// isOf is false of a seal that was left by a deleted directory with the same inode number, or
// cloned with the subvolume around it. It passes over what one machine's file system doesn't tell.
func (s *seal) isOf(id identity) bool {
	return (s.Birth == id.Birth || s.Birth == 0 || id.Birth == 0) && (s.Subvolume == id.Subvolume || s.Subvolume == none || id.Subvolume == none)
}
