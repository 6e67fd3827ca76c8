// Package testenv decides what a test does when the machine lacks something.
package testenv

import (
	"errors"
	"os"
	"os/exec"
	"testing"
)

// Need skips the test if err says that the machine lacks what. In CI, which must
// run every test, it fails instead.
func Need(t testing.TB, what string, err error) {
	t.Helper()
	if err == nil {
		return
	}
	if os.Getenv("CI") != "" {
		t.Fatalf("this test needs %s: %v", what, err)
	}
	t.Skipf("this test needs %s: %v", what, err)
}

// NeedRoot needs the superuser.
func NeedRoot(t testing.TB) {
	t.Helper()
	if os.Geteuid() != 0 {
		Need(t, "root", errors.New("running as an ordinary user"))
	}
}

// NeedFUSE needs the right to mount FUSE file systems.
func NeedFUSE(t testing.TB) {
	t.Helper()
	NeedRoot(t)
	_, err := os.Stat("/dev/fuse")
	Need(t, "FUSE", err)
}

// NeedPrograms needs each of the programs on the PATH.
func NeedPrograms(t testing.TB, names ...string) {
	t.Helper()
	for _, name := range names {
		_, err := exec.LookPath(name)
		Need(t, name, err)
	}
}
