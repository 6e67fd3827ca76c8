package driver

import (
	"fmt"
	"os"
	"path/filepath"
)

// ClosedAbove returns a note if a directory above the tree's top keeps out users whom the top
// itself lets in. A view begins at the top, so that directory doesn't guard it.
func ClosedAbove(top string) []string {
	path, err := filepath.EvalSymlinks(top)
	if err != nil || top == "" {
		return nil
	}
	open := func(dir string) bool {
		info, err := os.Stat(dir)
		return err != nil || info.Mode()&0o001 != 0
	}
	for dir := path; open(path) && dir != filepath.Dir(dir); {
		if dir = filepath.Dir(dir); !open(dir) {
			return []string{fmt.Sprintf("%s keeps some users out of %s here, but views begin below it, and let them in; give %[2]s the same group and mode", dir, top)}
		}
	}
	return nil
}
