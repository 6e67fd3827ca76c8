package lease

import (
	"fmt"
	"os/user"
	"strconv"
	"strings"

	"farsnap/internal/rpc/pb"
)

// LookupUser returns the uid of a user who is given by name or by number.
func LookupUser(name string) (uint32, error) {
	if u, err := user.Lookup(name); err == nil {
		name = u.Uid
	}
	uid, err := strconv.ParseUint(name, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("this machine's /etc/passwd has no user %.80q; give the number that `id -u` prints for them", name)
	}
	return uint32(uid), nil
}

// ResolveName turns @USER/NAME into the full name that the destination takes. It
// returns any other name as it is.
func ResolveName(name string) (string, error) {
	full, isFull := strings.CutPrefix(name, "@")
	if !isFull {
		return name, nil
	}
	owner, plain, _ := strings.Cut(full, "/")
	if plain == "" {
		return "", fmt.Errorf("%.140q names no pin; write another user's as @USER/NAME", name)
	}
	uid, err := LookupUser(owner)
	return pb.FullName(uid, plain), err
}
