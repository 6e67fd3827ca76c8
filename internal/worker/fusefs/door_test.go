package fusefs

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
)

const (
	ann, ben, cy, stranger   = 4001, 4002, 4003, 4009
	staff, lab, guests, none = 5001, 5002, 5003, 5009
)

func dirOf(mode, uid, gid uint32) tree.Entry {
	return tree.Entry{Attr: tree.Attr{Mode: unix.S_IFDIR | mode, UID: uid, GID: gid}}
}

// withACL names one user and one group.
func withACL(dir tree.Entry, uid, userBits, gid, groupBits uint32) tree.Entry {
	value := binary.LittleEndian.AppendUint32(nil, 2)
	for _, e := range [][3]uint32{{1, dir.Mode >> 6}, {2, userBits, uid}, {4, dir.Mode >> 3}, {8, groupBits, gid}, {0x10, dir.Mode >> 3}, {0x20, dir.Mode}} {
		value = binary.LittleEndian.AppendUint64(value, uint64(e[2])<<32|uint64(e[1]&7<<16|e[0]))
	}
	dir.Xattrs = []tree.Xattr{{Name: access.ACLXattr, Value: string(value)}}
	return dir
}

func eitherOf(a, b tree.Entry) tree.Entry {
	dir := dirOf(0o111, 0, 0)
	dir.SetWays(tree.Ways{{a}, {b}})
	return dir
}

// guarded mounts a view that has one file, and returns a handle on its top.
func guarded(t *testing.T, top tree.Entry, g *access.Guard) (*rig, int) {
	v := newFakeView()
	root := &v.entries[tree.Root]
	root.Mode, root.UID, root.GID, root.Xattrs = top.Mode, top.UID, top.GID, top.Xattrs
	v.add(tree.Root, "file", unix.S_IFREG, 1)
	r := newRig(t, v)
	r.fs.Guard(g)
	go r.fs.Serve(r.device)
	return r, r.open(".", unix.O_PATH)
}

// actAs runs f on a thread that opens files as u, and that ends with it.
func actAs(t *testing.T, u access.User, f func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		var gids []int
		for _, gid := range u.GIDs {
			gids = append(gids, int(gid))
		}
		if assert.NoError(t, unix.Setgroups(gids)) && assert.NoError(t, unix.Setfsgid(none)) && assert.NoError(t, unix.Setfsuid(int(u.UID))) {
			f()
		}
	}()
	<-done
}

func TestAGuardAdmitsJustThoseWhomTheSourceWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pick := func(from ...uint32) uint32 { return from[random.IntN(len(from))] }
	dir := func() tree.Entry {
		d := dirOf(pick(0o700, 0o750, 0o750, 0o710, 0o705, 0o755, 0o755, 0o754, 0o715, 0o050), pick(0, 0, ann, ben), pick(staff, staff, lab))
		if random.IntN(4) == 0 {
			return withACL(d, pick(ben, cy), pick(0, 1, 5), pick(lab, guests), pick(0, 4, 5))
		}
		return d
	}
	for i := range 200 {
		top, g := dir(), &access.Guard{Mounter: pick(0, ann, cy), Above: []tree.Way{{dir()}, {dir(), dir()}, {eitherOf(dir(), dir())}}[i%3]}
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			_, fd := guarded(t, top, g)
			for _, uid := range []uint32{ann, ben, cy, stranger} {
				for _, gids := range [][]uint32{nil, {staff}, {lab}, {guests}, {staff, lab}, {staff, guests}, {lab, guests}, {staff, lab, guests}} {
					u := access.User{UID: uid, GIDs: gids}
					actAs(t, u, func() {
						searched := unix.Fstatat(fd, "file", new(unix.Stat_t), 0)
						read := unix.Faccessat2(fd, "", unix.R_OK, unix.AT_EMPTY_PATH|unix.AT_EACCESS)
						assert.Equal(t, g.Admits(u) && u.May(&top.Attr, access.Search), searched == nil, "%v searches: %v", u, searched)
						assert.Equal(t, g.Admits(u) && u.May(&top.Attr, access.Read), read == nil, "%v reads: %v", u, read)
					})
				}
			}
		})
	}
}

// The kernel has one page for an ACL, and refuses everybody if that is longer.
func TestAGuardMayNameHundredsOfUsers(t *testing.T) {
	const first = 10_000
	for _, users := range []uint32{506, 507, 2000} {
		above := withACL(dirOf(0o750, 0, staff), first, 5, lab, 0)
		const afterFirst = 4 + 2*8
		value := []byte(above.Xattrs[0].Value[:afterFirst])
		for uid := uint32(first + 1); uid < first+users; uid++ {
			value = binary.LittleEndian.AppendUint64(value, uint64(uid)<<32|5<<16|2)
		}
		above.Xattrs[0].Value = string(value) + above.Xattrs[0].Value[afterFirst:]
		_, fd := guarded(t, dirOf(0o755, 0, 0), &access.Guard{Above: tree.Way{above}})
		for uid, want := range map[uint32]error{first: nil, first + users - 1: nil, first + users: unix.EACCES} {
			actAs(t, access.User{UID: uid}, func() {
				assert.Equal(t, want, unix.Fstatat(fd, "file", new(unix.Stat_t), 0), "user %d of %d", uid-first, users)
			})
		}
	}
}

func TestTheKernelChecksUsualGuardsByItself(t *testing.T) {
	for name, c := range map[string]struct{ above, top tree.Entry }{
		"a group's":               {dirOf(0o750, 0, staff), dirOf(0o755, 0, 0)},
		"a home":                  {dirOf(0o700, ann, staff), dirOf(0o755, ann, staff)},
		"a project of its leader": {dirOf(0o2770, ben, staff), dirOf(0o2775, ben, staff)},
		"the mounter's folder":    {dirOf(0o2770, 0, staff), dirOf(0o2775, cy, staff)},
		"an ACL":                  {withACL(dirOf(0o750, 0, lab), ben, 0, staff, 5), dirOf(0o755, 0, 0)},
		"an inherited ACL":        {withACL(dirOf(0o750, 0, lab), ben, 5, staff, 5), withACL(dirOf(0o750, 0, lab), ben, 5, staff, 5)},
		"two ways":                {eitherOf(dirOf(0o750, 0, lab), dirOf(0o710, 0, staff)), dirOf(0o755, 0, 0)},
	} {
		t.Run(name, func(t *testing.T) {
			r, fd := guarded(t, c.top, &access.Guard{Mounter: cy, Above: tree.Way{c.above}})
			const paths = 1000
			actAs(t, access.User{UID: ann, GIDs: []uint32{staff}}, func() {
				for range paths {
					assert.NoError(t, unix.Fstatat(fd, "file", new(unix.Stat_t), 0))
				}
			})
			assert.Less(t, r.fs.Requests(), int64(paths/10))

			var shown unix.Stat_t
			require.NoError(t, unix.Stat(r.top, &shown))
			assert.Equal(t, [3]uint32{c.top.Mode, c.top.UID, c.top.GID}, [3]uint32{shown.Mode, shown.Uid, shown.Gid})
			size, err := unix.Listxattr(r.top, nil)
			require.NoError(t, err)
			assert.Equal(t, len(c.top.Xattrs) > 0, size > 0)
		})
	}
}
