package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const generationLink = "zz-generation"

// wideDir has more symbolic links than fit in one page of a listing.
const wideDir = "wide"

// tops are the directories that never move, so that pins can name them as subtrees.
var tops = []string{"a", "b", "c"}

// tree is the source's file system. Its truth is read from its snapshots by ordinary system calls.
type tree struct {
	*run
	rng             *rand.Rand
	live, snapshots string
	generation      atomic.Int64
	syncing         bool         // each write goes into btrfs's log
	mounted         sync.RWMutex // read-locked while the recorder uses the file system
	seen            sync.Map     // the driver's snapshots whose truth is in the record
}

func newTree(r *run) *tree {
	if r.driver == "zfs" {
		r.guest = &guest{run: r}
		return &tree{run: r}
	}
	disk := r.path("disks", "fs")
	// Its image has a disk of its own, which can be frozen to copy it in one instant.
	makeDisk(r.path("disks", "shelf"), "4G", "ext4")
	makeDisk(r.path("disks", "shelf", "fs"), "3G", "btrfs")
	sh("mount", "--mkdir", "--move", r.path("disks", "shelf", "fs"), disk)
	t := &tree{run: r, rng: r.random("tree"), live: disk + "/data", snapshots: disk + "/snapshots"}
	sh("btrfs", "subvolume", "create", t.live)
	sh("mkdir", t.snapshots, r.path("holds"), r.path("disks", "shown"))
	t.show()
	if t.fill(); r.driver == "btrfs" {
		go t.watch()
	}
	return t
}

// show mounts the snapshots where the directory driver looks for them.
func (t *tree) show() {
	options := "bind"
	if t.readOnly {
		options += ",ro"
	}
	sh("mount", "-o", options, t.snapshots, t.path("disks", "shown"))
}

func (t *tree) fill() {
	for _, top := range tops {
		for i := range 4 {
			dir := filepath.Join(t.live, top, fmt.Sprint("d", i))
			must(os.MkdirAll(dir, 0o755))
			if i == 0 {
				t.writeSparse(filepath.Join(t.live, top, "huge"))
			}
			for range 20 {
				t.write(t.newName(dir), os.O_CREATE, 0, t.size())
			}
		}
	}
	if t.crowd > 0 {
		t.install()
	}
	must(os.Mkdir(filepath.Join(t.live, wideDir), 0o755))
	for i := 0; i < 2000 && t.driver != "zfs"; i++ { // Emulation is too slow for them.
		t.toggleLink()
	}
	t.publish()
}

func (t *tree) toggleLink() {
	if path := fmt.Sprintf("%s/%s/%04d", t.live, wideDir, t.rng.IntN(4000)); os.Remove(path) != nil {
		must(os.Symlink(fmt.Sprint(t.rng.Uint32()), path))
	}
}

func (t *tree) config() string {
	switch t.driver {
	case "directory":
		place := ""
		if t.readOnly {
			must(os.MkdirAll(t.path("kept"), 0o700))
			place = fmt.Sprintf("catalog_copy = '%s'\n", t.path("kept"))
		}
		return place + fmt.Sprintf(`[source.directory]
follow = '%s/*'
hold = ['sh', '-c', 'touch %[2]s/${0##*/} && test -d $0']
release = ['sh', '-c', 'rm -f %[2]s/${0##*/}']
`, t.path("disks", "shown"), t.path("holds"))
	case "zfs":
		return fmt.Sprintf("[source.zfs]\ndataset = '%s'\n", datasets[0])
	case "follow":
		return fmt.Sprintf("[source.btrfs]\nsubvolume = '%s'\nfollow = '%s/*'\n", t.live, t.snapshots)
	}
	return fmt.Sprintf("[source.btrfs]\nsubvolume = '%s'\n", t.live)
}

// taken lists the snapshots that the btrfs driver has made.
func (t *tree) taken() []string {
	found, _ := filepath.Glob(t.path("disks", "fs", ".farsnap-data", "farsnap-v1-*"))
	return found
}

// watch reads each snapshot that the driver takes, since those can fall in the middle of a change.
func (t *tree) watch() {
	for ; ; time.Sleep(50 * time.Millisecond) {
		t.readTaken()
	}
}

var subvolumeUUID = regexp.MustCompile(`\n\s+UUID:\s+(\S+)`)

// readTaken records the truth of the driver's snapshots that have none yet.
func (t *tree) readTaken() {
	for _, dir := range t.taken() {
		if _, seen := t.seen.Load(dir); seen {
			continue
		}
		t.mounted.RLock()
		truth, ok := truthOf(dir)
		out, _ := exec.Command("btrfs", "subvolume", "show", dir).Output() // It fails if that was deleted meanwhile.
		t.mounted.RUnlock()
		if found := subvolumeUUID.FindSubmatch(out); ok && found != nil {
			truth.UUID = string(found[1])
			t.rec.add(truth)
			t.seen.Store(dir, true)
		}
	}
}

func truthOf(root string) (truth event, ok bool) {
	truth, ok = event{Kind: "truth", End: now(), Dirs: map[string]map[string]string{}, Files: map[string][]uint32{}}, true
	truth.Inodes = walk(root, ".", "", func(e event) event {
		if ok = ok && e.Err == ""; e.Kind == "list" {
			truth.Dirs[e.Path] = e.Entries
		} else {
			truth.Files[e.Path] = e.Sums
		}
		return e
	})
	truth.Generation = generationOf(truth.Dirs["."])
	return truth, ok
}

func (t *tree) keepChanging(ctx context.Context) {
	for sleep(ctx, time.Second+upTo(t.rng, 3)) {
		most := 25.0
		switch t.rng.IntN(25) {
		case 0:
			most = 600
		case 1: // Snapshots without a change.
			sleep(ctx, upTo(t.rng, 20))
		}
		for range 1 + int(t.rng.Float64()*t.rng.Float64()*most) {
			t.use(t.change)
		}
		if t.crowd > 0 {
			t.use(t.update)
		}
		t.use(t.publish)
	}
}

func (t *tree) use(do func()) {
	t.mounted.RLock()
	defer t.mounted.RUnlock()
	do()
}

func (t *tree) publish() {
	generation := t.generation.Load() + 1
	for _, top := range append([]string{"."}, tops...) {
		fresh := filepath.Join(t.live, top, "new")
		_ = os.Remove(fresh) // A power cut may have left one.
		must(os.Symlink(fmt.Sprint(generation), fresh))
		must(os.Rename(fresh, filepath.Join(t.live, top, generationLink)))
	}
	t.generation.Store(generation)
	if t.driver == "btrfs" || t.driver == "zfs" {
		return
	}
	name := func(n int64) string { return fmt.Sprintf("%s/s%06d", t.snapshots, n) }
	remove := []string{"btrfs", "subvolume", "delete"}
	if fresh := t.snapshots + "/.new"; t.plain {
		remove = []string{"rm", "-rf"}
		sh(append(remove, fresh)...) // A power cut may have left one.
		sh("cp", "-a", t.live, fresh)
		sh(t.program, "publish", fresh)
		must(os.Rename(fresh, name(generation)))
	} else {
		sh("btrfs", "subvolume", "snapshot", "-r", t.live, name(generation))
	}
	truth, ok := truthOf(name(generation))
	if !ok {
		must(fmt.Errorf("%s can't be read", name(generation)))
	}
	t.rec.add(truth)
	all, _ := filepath.Glob(t.snapshots + "/s*")
	for _, old := range all {
		if _, err := os.Stat(t.path("holds", filepath.Base(old))); err != nil && old < name(max(generation-8, 0)) {
			sh(append(remove, old)...)
		}
	}
}

// newName returns a regular file's name, or a free one.
func (t *tree) newName(dir string) string {
	path := fmt.Sprintf("%s/f%02d", dir, t.rng.IntN(60))
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() && os.Remove(path) != nil {
		return t.newName(dir)
	}
	return path
}

func (t *tree) size() int {
	return t.rng.IntN(pick(t.rng, []int{1, 100, 3000, 3000, 9000, 9000, 40000, 40000, 300000, 300000, 2500000}))
}

func (t *tree) write(path string, flag int, offset int64, size int) {
	data := make([]byte, size+8)
	for i := 0; i < size; i += 8 {
		binary.LittleEndian.PutUint64(data[i:], t.rng.Uint64())
	}
	f, err := os.OpenFile(path, os.O_WRONLY|flag, 0o644)
	must(err)
	_, err = f.WriteAt(data[:size], offset)
	must(err)
	if t.syncing {
		must(f.Sync())
	}
	must(f.Close())
}

// writeSparse makes a file with more holes than a catalog lists.
func (t *tree) writeSparse(path string) {
	t.write(path, os.O_CREATE|os.O_TRUNC, 0, 0)
	for i := range int64(1500) {
		if t.sparse && t.rng.IntN(5) < 3 {
			t.write(path, 0, i*sparseStep, 1+t.rng.IntN(200))
		}
	}
}

// change makes one random change. Some can't be made, such as moving a directory into itself, and are left out.
func (t *tree) change() {
	var files, dirs []string
	must(filepath.WalkDir(t.live, func(path string, d fs.DirEntry, err error) error {
		if path == filepath.Join(t.live, programDir) {
			return fs.SkipDir
		} else if err == nil && d.IsDir() && path != t.live {
			dirs = append(dirs, path)
		} else if err == nil && d.Type().IsRegular() {
			files = append(files, path)
		}
		return err
	}))
	file, other, dir, moved := pick(t.rng, files), pick(t.rng, files), pick(t.rng, dirs), pick(t.rng, dirs)
	info, err := os.Stat(file)
	must(err)
	within, movable := t.rng.Int64N(info.Size()+1), strings.Contains(moved[len(t.live)+1:], "/")
	switch t.rng.IntN(24) {
	case 0, 1, 2:
		t.write(t.newName(dir), os.O_CREATE|os.O_TRUNC, 0, t.size())
	case 3:
		t.write(file, 0, within, t.rng.IntN(5000))
	case 4: // in place, with the same size and mtime
		t.write(file, 0, within, int(min(info.Size()-within, 100)))
		must(os.Chtimes(file, info.ModTime(), info.ModTime()))
	case 5:
		t.write(file, 0, info.Size(), t.rng.IntN(100000))
	case 6:
		must(os.Truncate(file, t.rng.Int64N(info.Size()+600000)))
	case 7: // rename, then reuse the name
		_ = os.Rename(file, other) // It fails between datasets.
		t.write(file, os.O_CREATE|os.O_TRUNC, 0, int(min(info.Size(), 4<<20)))
	case 8:
		_ = unix.Renameat2(unix.AT_FDCWD, file, unix.AT_FDCWD, other, unix.RENAME_EXCHANGE)
	case 9:
		_ = os.Link(file, t.newName(dir))
	case 10:
		if len(files) > 200 {
			must(os.Remove(file))
		}
	case 11:
		_ = os.Mkdir(fmt.Sprintf("%s/d%d", dir, t.rng.IntN(10)), 0o755)
	case 12:
		if movable {
			_ = os.Rename(moved, fmt.Sprintf("%s/d%d", dir, t.rng.IntN(10)))
		}
	case 13:
		must(unix.Setxattr(pick(t.rng, []string{file, dir}), "user.tag", fmt.Append(nil, t.rng.Uint32()), 0))
	case 14:
		must(os.Chmod(file, pick(t.rng, []fs.FileMode{0o644, 0o444, 0o755})))
		must(os.Chown(file, 4000+t.rng.IntN(3), 4000))
	case 15:
		_ = exec.Command("cp", "--reflink", file, other).Run()
	case 16:
		_ = exec.Command("fallocate", "-p", "-o", fmt.Sprint(within), "-l", "600000", file).Run()
	case 18:
		if huge := filepath.Join(t.live, pick(t.rng, tops), "huge"); !t.sparse || t.rng.IntN(12) == 0 {
			t.writeSparse(huge)
		} else if at := t.rng.Int64N(88) * stride(hugeFile+1); t.rng.IntN(2) == 0 {
			t.write(huge, os.O_CREATE, at, 100)
		} else {
			_ = exec.Command("fallocate", "-p", "-o", fmt.Sprint(at), "-l", "600000", huge).Run()
		}
	case 17:
		_ = os.Rename(file, t.newName(dir))
	case 19:
		t.toggleLink()
	case 20: // another type under the same name
		if filepath.Base(file) != "huge" && len(files) > 200 {
			must(os.Remove(file))
			must(pick(t.rng, []func() error{
				func() error { return os.Mkdir(file, 0o755) },
				func() error { return os.Symlink("nowhere", file) },
				func() error { return unix.Mkfifo(file, 0o644) },
			})())
		}
	case 21:
		if movable && filepath.Base(file) != "huge" {
			_ = unix.Renameat2(unix.AT_FDCWD, moved, unix.AT_FDCWD, file, unix.RENAME_EXCHANGE)
		}
	case 22: // a directory is made anew
		if movable && len(files) > 250 && t.rng.IntN(3) == 0 {
			must(os.RemoveAll(moved))
			must(os.Mkdir(moved, 0o755))
		}
	case 23: // an ACL that lets all read, and names one more user
		acl := binary.LittleEndian.AppendUint32(nil, 2)
		for _, tag := range []uint64{1, 2, 4, 16, 32} {
			acl = binary.LittleEndian.AppendUint64(acl, tag|5<<16|(5000+t.rng.Uint64N(9))<<32)
		}
		if path, name := pick(t.rng, []string{file, dir}), pick(t.rng, []string{"system.posix_acl_access", "user.other"}); unix.Removexattr(path, "user.other") != nil {
			_ = unix.Setxattr(path, name, acl, 0) // ZFS has no ACLs by default.
		}
	}
}
