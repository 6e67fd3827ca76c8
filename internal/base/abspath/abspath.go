// Package abspath makes a path absolute without changing where it leads.
package abspath

import (
	"os"
	"path/filepath"
	"strings"
)

// Of is filepath.Abs, but takes ".." as the kernel does, from where a symbolic link has led.
// Links after the last ".." stay as they are.
func Of(path string) (string, error) {
	if !filepath.IsAbs(path) {
		dir, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = dir + "/" + path
	}
	last := strings.LastIndex(path+"/", "/../")
	if last < 0 {
		return filepath.Clean(path), nil
	}
	end := last + len("/..")
	above, err := filepath.EvalSymlinks(path[:end])
	if err != nil {
		return "", err
	}
	return filepath.Join(above, path[end:]), nil
}

// Within reports whether a path is dir, or begins with it. It follows no link.
func Within(path, dir string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(dir, "/")+"/")
}

// Overlap reports whether either of two clean paths is within the other.
func Overlap(a, b string) bool { return Within(a, b) || Within(b, a) }
