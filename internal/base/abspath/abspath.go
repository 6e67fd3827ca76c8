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
