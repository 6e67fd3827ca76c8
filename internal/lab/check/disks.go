package check

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/disk"
)

// spared reports whether a name in a process's directory is beyond faults. The
// synthetic driver's directory stands for the source's file system.
func (r *rig) spared(name string) bool {
	return name == "driver" && r.options.Source == syntheticSource || name == "lost+found"
}

// powerOff kills who, and drops what they hadn't synced if they have loop disks.
func (r *rig) powerOff(who string) error {
	names, _ := r.lab.Names(who)
	r.noteCrashes()
	if len(r.disks) == 0 {
		return r.kill(who)
	}
	err := r.lab.Pause(who)
	for _, name := range names {
		r.mayEnd[name] = true
		err = errors.Join(err, r.disks[name].CutPower())
	}
	err = errors.Join(err, r.kill(who))
	for _, name := range names {
		err = errors.Join(err, r.disks[name].RestorePower())
	}
	return err
}

func (r *rig) wipe(_ context.Context, who string) (func() error, error) {
	return nil, errors.Join(r.kill(who), r.lab.Wipe(who), r.sync(who))
}

// manyDisks is the store that has storeDisks. The others keep their blocks in node.dir.
const manyDisks, storeDisks = "store-1", 3

func (r *rig) splitDisk() error {
	if r.options.Small {
		return nil
	}
	return r.configure(manyDisks, func(cfg *config.Config) {
		for i := range storeDisks {
			cfg.Node.Store.Dirs = append(cfg.Node.Store.Dirs, r.lab.Disk(manyDisks, i))
		}
	})
}

// loseDisk destroys a disk under its store. Healing replaces it, and waits until the store has taken that in.
func (r *rig) loseDisk(ctx context.Context, who string) (func() error, error) {
	number := r.rand.IntN(storeDisks)
	return func() error {
		return errors.Join(r.lab.ReplaceDisk(who, number), r.await(ctx, healTimeout, func(context.Context) error {
			_, err := os.Stat(filepath.Join(r.lab.Disk(who, number), disk.Subdir))
			return err
		}))
	}, r.lab.LoseDisk(who, number)
}

func (r *rig) backup(who string) string { return filepath.Join(r.dir, "backups", who) }

// copyDisk copies a stopped process's directory, but for what is spared.
func (r *rig) copyDisk(to, from string) error {
	entries, err := os.ReadDir(from)
	err = errors.Join(err, os.MkdirAll(to, 0o700))
	for _, e := range entries {
		source, target := filepath.Join(from, e.Name()), filepath.Join(to, e.Name())
		if r.spared(e.Name()) {
			continue
		} else if e.IsDir() {
			err = errors.Join(err, os.CopyFS(target, os.DirFS(source)))
		} else {
			data, readErr := os.ReadFile(source)
			err = errors.Join(err, readErr, os.WriteFile(target, data, 0o600))
		}
	}
	return err
}

// sync makes what the checker wrote to a loop disk as durable as a real restore.
func (r *rig) sync(who string) error {
	if r.disks[who] == nil {
		return nil
	}
	dir, err := os.Open(r.lab.Data(who))
	if err != nil {
		return err
	}
	defer dir.Close()
	return unix.Syncfs(int(dir.Fd()))
}

// oldDisk swaps who's disk with its backup.
func (r *rig) oldDisk(_ context.Context, who string) (func() error, error) {
	old, next := r.backup(who), r.backup(who)+".next"
	return nil, errors.Join(
		r.kill(who), r.copyDisk(next, r.lab.Data(who)), r.lab.Wipe(who), r.copyDisk(r.lab.Data(who), old),
		r.sync(who), os.RemoveAll(old), os.Rename(next, old))
}

// flipBits damages who's files, under the running process or while it is stopped.
// Healing restarts it, and has a store verify its disk, so that no damage lies
// hidden until the other copy is lost.
func (r *rig) flipBits(_ context.Context, who string) (func() error, error) {
	r.mayEnd[who] = true
	if r.rand.IntN(2) == 0 {
		if err := r.kill(who); err != nil {
			return nil, err
		}
	}
	var files []string
	_ = filepath.WalkDir(r.lab.Data(who), func(path string, e fs.DirEntry, err error) error {
		if err == nil && r.spared(e.Name()) {
			return fs.SkipDir
		} else if err == nil && e.Type().IsRegular() {
			files = append(files, path)
		}
		return nil // The process may have just deleted it.
	})
	for range min(1+r.rand.IntN(8), len(files)) {
		r.flipBit(files[r.rand.IntN(len(files))])
	}
	if r.stores[who] != nil {
		r.unverified = who
	}
	return func() error { return r.kill(who) }, nil
}

// flipBit does nothing to a file that is empty or has gone.
func (r *rig) flipBit(path string) {
	where, bit := r.rand.Float64(), r.rand.IntN(8)
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer f.Close()
	size, _ := f.Seek(0, io.SeekEnd)
	offset, b := int64(where*float64(size)), []byte{0}
	if _, err := f.ReadAt(b, offset); err == nil {
		b[0] ^= 1 << bit
		_, err = f.WriteAt(b, offset)
		r.say("  bit %d at %d of %d in %s (error: %v)", bit, offset, size, strings.TrimPrefix(path, r.dir), err)
	}
}

// verifyStore runs the audit that flipBits left due.
func (r *rig) verifyStore(ctx context.Context) error {
	if r.unverified == "" {
		return nil
	}
	audit, err := r.stores[r.unverified].Verify(ctx, &pb.StoreAuditRequest{})
	for err == nil {
		_, err = audit.Recv()
	}
	if !errors.Is(err, io.EOF) {
		return fmt.Errorf("verify %s: %w", r.unverified, err)
	}
	r.unverified = ""
	return nil
}
