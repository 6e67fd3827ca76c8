package fusefs

import (
	"strconv"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/access"
)

// Guard closes the view to the users whom admit refuses. Call it before Serve.
//
// The kernel checks the top directory's mode at each path through it, and first asks
// for attributes that have expired. A guarded view's always have, and a user who isn't
// admitted gets EACCES for them. That costs each such path one request.
func (f *FS) Guard(admit func(access.User) bool) { f.admit = admit }

// attrValid returns for how many seconds the kernel may cache a node's attributes.
func (f *FS) attrValid(node uint64) uint64 {
	if node == topNode && f.admit != nil || f.unlocker.expectsWalk() {
		return 0
	}
	return forever
}

// expireTop is for a mount that was served without a guard before, whose top's attributes
// would otherwise stay cached.
func (f *FS) expireTop() {
	if f.admit != nil {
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
