package wire

import (
	"context"
	"os"
	"path/filepath"
	"strings"

	"google.golang.org/grpc/metadata"

	"farsnap/internal/base/release"
)

const (
	introductionKey = "farsnap-process-bin"
	maxIntroduction = 255 // bytes of each field
)

// Process is what a caller says of itself, for reports. It proves nothing.
type Process struct{ Host, Program, Release, Follower string }

// Introduce has calls say which process makes them. Follower is the same on all of one caller's connections.
func Introduce(ctx context.Context, follower string) context.Context {
	host, _ := os.Hostname()
	return metadata.AppendToOutgoingContext(ctx, introductionKey, host, introductionKey, filepath.Base(os.Args[0]), introductionKey, release.Version(),
		introductionKey, follower)
}

// Introduction returns what Introduce said of a call, if anything.
func Introduction(ctx context.Context) Process {
	var fields [4]string
	copy(fields[:], metadata.ValueFromIncomingContext(ctx, introductionKey))
	for i, field := range fields {
		fields[i] = strings.ToValidUTF8(field[:min(len(field), maxIntroduction)], "?")
	}
	return Process{fields[0], fields[1], fields[2], fields[3]}
}
