package layer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
	"farsnap/internal/worker/local"
)

type receiveOrder struct {
	Save saveOrder
	Kept uuid.UUID // of the directory that has the entries that are unchanged
}

// receiver runs as the user, and is given a socket to the saver. It returns the kept directory's id.
// It writes only what the job has changed, so jobs and nodes that share a directory add up.
var receiver = defineTask("farsnap-keep", func(o receiveOrder) (uuid.UUID, error) {
	conn, err := local.FileConn(os.NewFile(firstFile, "socket"))
	if err != nil {
		return uuid.Nil, err
	}
	k, err := openKept(string(o.Save.Keep), inheritedProof(o.Save.HasProof), o.Save.Base)
	if err != nil {
		return k.ID, err
	}
	defer k.lock.Close()
	if k.checkBase(o.Save.Base, false) != nil {
		return k.ID, errors.New("it now lies over another snapshot or subtree, so these need another directory (--to)")
	}
	host, _ := os.Hostname()
	marker := path.Join(ownDir, savingPrefix+o.Save.ID)
	if err := cmp.Or(k.root.WriteFile(marker, []byte(host), 0o600), durable.SyncDir(ownDir)); err != nil {
		return k.ID, err
	}
	if err := k.receive(conn, k.ID == o.Kept); err != nil {
		return k.ID, err
	}
	slices.SortFunc(k.Removed, bytes.Compare)
	k.Removed = slices.CompactFunc(k.Removed, bytes.Equal)
	if err := k.saveManifest(); err != nil {
		return k.ID, err
	}
	return k.ID, cmp.Or(k.root.Remove(marker), durable.SyncDir(ownDir))
})

// receive takes entries up to the last. With current set, the directory has had the layer's last copy.
func (k *kept) receive(conn *local.Conn, current bool) error {
	top, err := k.root.Open(".")
	if err != nil {
		return err
	}
	defer top.Close()
	w, packet := newWriter(top), make([]byte, 1<<20)
	w.syncs = !obeysSyncfs(top)
	for {
		var e entry
		size, err := conn.Read(packet)
		if err = cmp.Or(err, json.Unmarshal(packet[:size], &e)); err != nil {
			return err
		} else if len(e.Path) == 0 {
			// syncfs reports the failed writes since its descriptor was opened.
			return cmp.Or(w.finish(), os.NewSyscallError("syncfs", unix.Syncfs(int(top.Fd()))))
		}
		if e.Hides {
			k.Removed = append(k.Removed, e.Path)
		}
		e.Path, e.file = []byte(keptPath(string(e.Path))), conn.Take()
		err = k.put(w, e, current)
		e.file.Close()
		if errno, ok := errors.AsType[unix.Errno](err); ok {
			return fmt.Errorf("%q: %w", e.Path, errno)
		} else if err != nil {
			return err
		}
	}
}

// obeysSyncfs is false in doubt. On FUSE and SMB, syncfs succeeds and tells the server nothing. NFS commits each file at its close.
func obeysSyncfs(dir *os.File) bool {
	var stat unix.Statfs_t
	known := []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, unix.NFS_SUPER_MAGIC}
	return unix.Fstatfs(int(dir.Fd()), &stat) == nil && slices.Contains(known, uint32(stat.Type))
}

func (k *kept) put(w *writer, e entry, current bool) error {
	name := string(e.Path)
	if e.Unchanged && current || !e.isCopied() && !e.Gone {
		w.pass(e)
		return nil
	}
	if err := w.enter(path.Dir(name)); err != nil {
		return err
	}
	switch isOurs := w.forget(name); {
	case e.Gone && (current || isOurs):
		if err := w.remove(name, os.Remove); !errors.Is(err, unix.ENOTEMPTY) { // What others have put in a directory stays.
			return err
		}
		return w.syncDir(name)
	case e.Mode.IsDir():
		return w.mkdir(e)
	case e.isCopied():
		defer func() { _ = w.remove(partFile, os.Remove) }()
		if err := cmp.Or(w.remove(partFile, os.Remove), w.create(partFile, e)); err != nil {
			return err
		}
		return k.root.Rename(partFile, name)
	}
	return nil
}
