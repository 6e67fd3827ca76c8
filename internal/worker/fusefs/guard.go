package fusefs

import (
	"strconv"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/access"
)

// Guard closes the view to the users whom g refuses. Call it before Serve.
//
// A mount's top is the only directory of the view that the kernel checks on every path, so the guard
// becomes an ACL of the top, which isn't listed among its xattrs. Where no ACL is exact, the top's
// attributes are always expired instead. The kernel then asks for them at each path, and a user who
// isn't admitted gets EACCES. See journal/guards.md.
func (f *FS) Guard(g *access.Guard) {
	var exact bool
	if f.topACL, exact = g.ACL(&f.root.Attr); !exact {
		f.admit = g.Admits
	}
}

// attrValid returns for how many seconds the kernel may cache a node's attributes.
func (f *FS) attrValid(node uint64) uint64 {
	if node == topNode && f.admit != nil || f.unlocker.expectsWalk() {
		return 0
	}
	return forever
}

// expireTop is for a mount that was served without a guard before, whose top's attributes
// and ACL would otherwise stay cached.
func (f *FS) expireTop() {
	if f.admit != nil || f.topACL != "" {
		f.invalidate(fuse.NotifyInvalInodeOut{Ino: topNode, Off: -1})
	}
}

// checkGuard refuses a request for the top's attributes, if the guard does.
func (f *FS) checkGuard(c *call) error {
	if c.in.NodeId != topNode || f.admit == nil {
		return nil
	}
	if user, known := thread(c.in.Pid).user(); known && f.admit(user) {
		return nil
	}
	return refusal(unix.EACCES)
}

// user returns whom the thread opens files as.
func (t thread) user() (user access.User, known bool) {
	status, _ := t.read("status")
	numbers := func(name string) (all []uint32) {
		for text := range strings.FieldsSeq(field(status, name)) {
			if number, err := strconv.ParseUint(text, 10, 32); err == nil {
				all = append(all, uint32(number))
			}
		}
		return all
	}
	const forFiles = 3 // after the real, effective and saved ids
	uids, gids := numbers("Uid"), numbers("Gid")
	if len(uids) <= forFiles || len(gids) <= forFiles {
		return user, false
	}
	return access.User{UID: uids[forFiles], GIDs: append(numbers("Groups"), gids[forFiles])}, true
}
