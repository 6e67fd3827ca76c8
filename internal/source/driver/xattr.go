package driver

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
)

// ReadXattrs returns Attr.Xattrs for the file at path, not following a last symbolic
// link. However many the file has, it reads and keeps a bounded amount.
func ReadXattrs(path string) ([]tree.Xattr, error) {
	return readXattrs(path, unix.Llistxattr, unix.Lgetxattr)
}

// ReadXattrsOf is ReadXattrs for an open file of a local snapshot, which may have O_PATH. A value that is
// damaged there, or that the file system lists and then can't find, will stay so, and is omitted.
func ReadXattrsOf(fd int) ([]tree.Xattr, error) {
	return readXattrs("/proc/self/fd/"+strconv.Itoa(fd), unix.Listxattr, unix.Getxattr, unix.EIO, unix.ENODATA, unix.ERANGE)
}

// readXattrs omits the values that give one of the lasting errors, unless they decide permissions.
func readXattrs(path string, listNames func(string, []byte) (int, error), get func(string, string, []byte) (int, error), lasting ...error) ([]tree.Xattr, error) {
	var set tree.XattrSet
	list, err := ReadSized(func(b []byte) (int, error) { return listNames(path, b) })
	names := strings.FieldsFunc(list, func(c rune) bool { return c == 0 })
	switch {
	case errors.Is(err, unix.ENOTSUP):
		return nil, nil
	case errors.Is(err, unix.E2BIG): // Linux lists no more than 64 KiB of names.
		set.Omit()
		names = tree.AccessXattrs
	case err != nil:
		return nil, err
	}
	guessed := err != nil
	// E2BIG is for a value of over 64 KiB. EINVAL is OpenZFS 2.3's answer for a name such as
	// user.user.comment, which 2.1 let users set.
	lasting = append(lasting, unix.E2BIG, unix.EINVAL)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if !set.Wants(name) {
			continue
		}
		value, err := ReadSized(func(b []byte) (int, error) { return get(path, name, b) })
		switch {
		case err == nil:
			set.Add(tree.Xattr{Name: name, Value: value})
		case guessed && (errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP)):
		case slices.Contains(lasting, err) && !slices.Contains(tree.AccessXattrs, name):
			set.Omit()
		case errors.Is(err, unix.EIO) && strings.HasPrefix(name, "system.posix_acl_"):
			// ZFS with xattr=dir empties an ACL before it writes it, and a snapshot can come between.
			set.OmitAll()
		default:
			return nil, err
		}
	}
	return set.List(), nil
}

// ReadSized calls get with a small buffer and, if that may have been too small, with
// one as large as Linux lets an answer be.
func ReadSized(get func([]byte) (int, error)) (string, error) {
	buf := make([]byte, 256)
	n, err := get(buf)
	if n == len(buf) || errors.Is(err, unix.ERANGE) {
		buf = make([]byte, 64<<10)
		n, err = get(buf)
	}
	if err != nil {
		return "", err
	}
	return string(buf[:n]), nil
}
