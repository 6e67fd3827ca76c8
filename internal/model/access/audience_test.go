package access

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/tree"
)

func TestAudiences(t *testing.T) {
	ino := tree.Root
	node := func(uid, mode uint32, xattrs ...tree.Xattr) tree.Attr {
		ino++
		return tree.Attr{FileID: tree.FileID{Ino: ino}, UID: uid, GID: 50, Mode: mode, Nlink: 1, Xattrs: xattrs}
	}
	under := func(topMode uint32, path ...tree.Attr) Audience {
		r := Reach{}.Into(&tree.Attr{FileID: tree.FileID{Ino: tree.Root}, Mode: topMode})
		for _, dir := range path[:len(path)-1] {
			r = r.Into(&dir)
		}
		return r.Audience(&path[len(path)-1])
	}
	at := func(path ...tree.Attr) Audience { return under(0o755, path...) }
	giving := func(uid uint32, bits Bit) tree.Xattr {
		all := Read | Search
		list := acl{users: map[uint32]Bit{uid: bits}, groups: map[uint32]Bit{50: all}, others: all}
		return tree.Xattr{Name: ACLXattr, Value: list.encode(0o755, 50)}
	}
	linked := node(1, 0o664)
	linked.Nlink = 2
	guess := at(node(2, 0o755), node(2, 0o644))
	for name, c := range map[string]struct {
		a, b  Audience
		match bool
	}{
		"both public":                {guess, at(node(1, 0o775), node(1, 0o664)), true},
		"under a closed top":         {under(0o750, node(1, 0o644)), under(0o750, node(2, 0o644)), true},
		"linked, under a closed top": {under(0o750, linked), under(0o750, node(2, 0o644)), true},
		"ACLs that only add":         {guess, at(node(1, 0o755, giving(3, 7)), node(1, 0o644, giving(3, 7))), true},
		"only their owner":           {at(node(1, 0o600)), at(node(1, 0o700), node(1, 0o644)), true},
		"a private copy":             {at(node(1, 0o644)), at(node(1, 0o700), node(1, 0o600)), false},
		"a copy for a group":         {at(node(1, 0o640)), at(node(1, 0o600)), false},
		"a top that was opened":      {under(0o700, node(1, 0o644)), guess, false},
		"writable, guarded alike":    {at(node(1, 0o750), node(1, 0o664)), at(node(1, 0o750), node(1, 0o750), node(1, 0o775), node(1, 0o664)), true},
		"a private file":             {guess, at(node(1, 0o640)), false},
		"closed to its group":        {guess, at(node(1, 0o604)), false},
		"a closed directory":         {guess, at(node(1, 0o750), node(1, 0o755), node(1, 0o644)), false},
		"a secret name":              {guess, at(node(1, 0o711), node(1, 0o644)), false},
		"a secret name in the top":   {under(0o711, node(1, 0o644)), under(0o711, node(2, 0o644)), false},
		"an ACL on the file":         {guess, at(node(1, 0o644, giving(2, 0))), false},
		"an ACL above":               {guess, at(node(1, 0o755, giving(2, Read)), node(1, 0o644)), false},
		"an unknown ACL":             {guess, at(node(1, 0o644, tree.Xattr{Name: "system.richacl"})), false},
		"the owner's writable file":  {at(node(1, 0o664)), at(node(1, 0o600)), false},
		"writable, guarded apart":    {at(node(1, 0o770), node(1, 0o664)), at(node(1, 0o700), node(1, 0o664)), false},
		"writable, two secrets":      {at(node(1, 0o711), node(1, 0o666)), at(node(1, 0o711), node(1, 0o666)), false},
		"writable by another name":   {at(node(1, 0o700), linked), at(node(1, 0o700), node(1, 0o664)), false},
		"unknown":                    {Audience{}, at(node(0, 0o600)), false},
	} {
		assert.Equal(t, c.match, c.a.Matches(c.b), name)
		assert.Equal(t, c.match, c.b.Matches(c.a), name)
	}
}
