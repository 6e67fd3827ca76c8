package warm

import (
	"context"
	"errors"
	"strings"
	"sync"

	"google.golang.org/grpc"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/glob"
	"farsnap/internal/rpc/pb"
)

// errSourceUnheard ends a task, since a guess would warm other files than those meant.
var errSourceUnheard = errors.New("the destination has yet to hear where the source has the tree, so absolute paths and links are in doubt; give --source-path")

// sourcePath gives the tree's path at the source, or "" if the source doesn't know it.
type sourcePath func() (string, error)

// askSourcePath asks the destination the first time that its result is called, if ever.
func askSourcePath(ctx context.Context, destination grpc.ClientConnInterface, given string) sourcePath {
	return sync.OnceValues(func() (string, error) {
		if given != "" {
			return given, nil
		}
		const tries = 10 // A node that has just started hears from the source within a few.
		for range tries {
			status, err := pb.NewReplicaClient(destination).Status(ctx, &pb.Empty{})
			if err != nil || status.TreePath != nil {
				return string(status.GetTreePath().GetPath()), err
			}
			monitor.Sleep(ctx, statusWait)
		}
		return "", errSourceUnheard
	})
}

// cut turns a file's path at the source into its path within the tree.
func (s sourcePath) cut(path string) (within string, found bool, err error) {
	if !strings.HasPrefix(path, "/") {
		return "", false, nil
	}
	at, err := s()
	within, found = glob.Cut(path, at)
	return within, found, err
}
