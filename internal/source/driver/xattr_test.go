package driver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
)

// OpenZFS 2.3 answers so for a name that 2.1 let a user set.
func TestAnXattrThatIsListedButRefusedIsOmitted(t *testing.T) {
	const acl, odd = "system.posix_acl_access", "user.user.comment"
	read := func(refused string) ([]tree.Xattr, error) {
		return readXattrs("f", func(_ string, b []byte) (int, error) { return copy(b, odd+"\x00"+acl+"\x00"), nil },
			func(_, name string, b []byte) (int, error) {
				if name == refused {
					return 0, unix.EINVAL
				}
				return copy(b, "value"), nil
			})
	}
	xattrs, err := read(odd)
	require.NoError(t, err)
	require.Equal(t, []tree.Xattr{{Name: tree.OmittedXattr, Value: "some"}, {Name: acl, Value: "value"}}, xattrs)
	_, err = read(acl)
	require.ErrorIs(t, err, unix.EINVAL)
}
