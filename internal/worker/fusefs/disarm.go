package fusefs

import (
	"golang.org/x/sys/unix"

	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
)

// Disarm hides what would give a program more rights than its caller has: files' setuid and setgid
// bits, and their capabilities. Unlike nosuid, it holds in every copy of the mount. Call it before Serve.
func (f *FS) Disarm() { f.disarmed = true }

func (f *FS) modeOf(a *tree.Attr) uint32 {
	if f.disarmed && a.IsRegular() {
		return access.Mode(a) &^ (unix.S_ISUID | unix.S_ISGID)
	}
	return access.Mode(a)
}

func (f *FS) hides(xattr string) bool { return f.disarmed && xattr == "security.capability" }
