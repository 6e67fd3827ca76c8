package fusefs

import (
	"errors"
	"io/fs"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
)

// lookupHandle answers the lookups of "." and "..", by which the kernel opens a file handle
// whose node it has forgotten, and finds that node's path. It takes ENOENT for ESTALE.
func (f *FS) lookupHandle(c *call, name string, out []byte) (int, error) {
	node, err := c.in.NodeId, error(nil)
	if name == "." && f.under != nil {
		err = f.recall(c)
	} else if name == "." {
		err = f.checkInView(c, node)
	} else if node == topNode {
		err = fs.ErrNotExist // The top is a mount point, so the kernel has its path.
	} else if err = f.find(c, node, &c.entry); err == nil {
		node = f.node(c.entry.Parent)
	}
	if err == nil {
		err = f.find(c, node, &c.entry)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return 0, refusal(unix.ENOENT)
	} else if err != nil {
		return 0, err
	}
	found := f.introduce(&c.entry)
	found.NodeId, found.AttrValid = node, f.attrValid(node)
	return put(out, found), nil
}

// checkInView refuses a node outside of the view's subtree: whoever can open a handle can
// make one up. A file with several names needs one of them in the subtree.
func (f *FS) checkInView(c *call, node uint64) error {
	if f.node(tree.Ino(node)) != node {
		return fs.ErrNotExist // A directory has only one node.
	}
	if node != topNode && f.view.Pruned() {
		_, err := f.view.StatInView(c, tree.Ino(node))
		return err
	}
	for ; node != topNode && f.root.Ino != tree.Root; node = f.node(c.entry.Parent) {
		if node == fuse.FUSE_ROOT_ID {
			return fs.ErrNotExist
		} else if err := f.find(c, node, &c.entry); err != nil {
			return err
		} else if !c.entry.IsDir() && c.entry.Nlink > 1 {
			if c.entry, err = f.view.StatInView(c, c.entry.Ino); err != nil {
				return err
			}
		}
	}
	return nil
}
