// Package release says which release of farsnap this is.
package release

import "runtime/debug"

// version is set by scripts/build.
var version string

// Version returns the release's number, or else what Go knows of the commit.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}
