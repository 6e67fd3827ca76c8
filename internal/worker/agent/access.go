package agent

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

// mayReach checks the directories above a pin's subtree, which the kernel never
// sees. It leaves a subtree that doesn't exist for the view to report.
func mayReach(ctx context.Context, catalog pb.CatalogClient, pin *pb.Pin, caller *local.Caller) error {
	if caller.UID == 0 || len(pin.Subtree) == 0 {
		return nil
	}
	names := append([]string{""}, strings.Split(string(pin.Subtree), "/")...)
	request := &pb.LookupRequest{Snapshot: pb.FromVersion(pin.Snapshot.Tree().Version())}
	for i, name := range names[:len(names)-1] {
		request.Name = []byte(name)
		reply, err := catalog.Lookup(ctx, request)
		if err != nil || !reply.Found {
			return err
		}
		dir, err := reply.Tree()
		if err != nil || !dir.IsDir() {
			return err
		}
		if !maySearch(&dir.Attr, caller) {
			return lease.Useless{Err: fmt.Errorf("permission denied: you may not enter %q, which is above the subtree; ask its owner at the source",
				"/"+strings.Join(names[1:i+1], "/"))}
		}
		request.Dir = uint64(dir.Ino)
	}
	return nil
}

// The layout of system.posix_acl_access: a header, then entries of a tag,
// permissions and an id, sorted by tag.
const (
	aclHeaderSize = 4
	aclEntrySize  = 8

	aclUser        = 0x02
	aclOwningGroup = 0x04
	aclGroup       = 0x08
)

func maySearch(dir *tree.Attr, caller *local.Caller) bool { return may(dir, caller, unix.X_OK) }

// may decides as Linux does whether an ordinary user has one permission on a file.
func may(file *tree.Attr, caller *local.Caller, bit uint32) bool {
	// With an ACL, the mode's group bits are its mask.
	owner, mask, other := file.Mode&(bit<<6) != 0, file.Mode&(bit<<3) != 0, file.Mode&bit != 0
	if caller.UID == file.UID {
		return owner
	}
	value, hasACL, err := file.Xattr("system.posix_acl_access")
	if err != nil {
		return false
	}
	if !hasACL || file.Mode&0o070 == 0 {
		if slices.Contains(caller.GIDs, file.GID) {
			return mask
		}
		return other
	}
	acl := []byte(value)
	if len(acl)%aclEntrySize != aclHeaderSize {
		return false
	}
	inGroup := false
	for entry := range slices.Chunk(acl[aclHeaderSize:], aclEntrySize) {
		tag, granted, id := binary.LittleEndian.Uint16(entry), uint32(entry[2])&bit != 0, binary.LittleEndian.Uint32(entry[4:])
		switch {
		case tag == aclUser && id == caller.UID:
			return granted && mask
		case tag == aclOwningGroup && slices.Contains(caller.GIDs, file.GID), tag == aclGroup && slices.Contains(caller.GIDs, id):
			if inGroup = true; granted {
				return mask
			}
		}
	}
	return other && !inGroup
}

// kernelFileSystems have directories that belong to users but that others rely on.
var kernelFileSystems = []string{"proc", "sysfs", "cgroup", "cgroup2"}

// mayMountOn judges an open directory, so no later change to its path matters.
func mayMountOn(dir *os.File, caller *local.Caller) error {
	spot, table, err := inspect(dir)
	switch {
	case err != nil:
		return err
	case table.View(spot.Mount) != "":
		return errors.New("a view is already mounted at or above it; unmount that, or choose another directory")
	case slices.Contains(kernelFileSystems, table[spot.Mount].FSType):
		return errors.New("it belongs to the kernel; choose another directory")
	case caller.UID != 0 && caller.UID != spot.Owner:
		return errors.New("permission denied: it isn't yours; choose a directory that you own, or use `farsnap run --at`")
	}
	return nil
}

// inspect locates the directory that came with a call among the agent's mounts.
func inspect(dir *os.File) (mounts.Spot, mounts.Table, error) {
	if dir == nil {
		return mounts.Spot{}, nil, errors.New("no directory came with the call")
	}
	spot, err := mounts.Inspect(dir)
	if err != nil {
		return spot, nil, err
	}
	table, err := mounts.Read()
	switch {
	case err != nil:
	case !spot.IsDir:
		err = errors.New("it isn't a directory")
	case table[spot.Mount] == nil:
		err = errors.New("this process isn't in the agent's mount namespace; do this outside of the job or container, or use `farsnap run`")
	}
	return spot, table, err
}
