package warm

import (
	"context"
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc"

	"farsnap/internal/rpc/pb"
)

// askSourcePath returns what gives the tree's path at the source, or "" if that is
// unknown. It asks the destination the first time that it is called, if ever.
func askSourcePath(ctx context.Context, destination grpc.ClientConnInterface, given string) func() string {
	return sync.OnceValue(func() string {
		if given != "" {
			return given
		}
		ctx, cancel := context.WithTimeout(ctx, 5*statusWait)
		defer cancel()
		status, _ := pb.NewReplicaClient(destination).Status(ctx, &pb.Empty{}) // Without it, such paths are refused.
		return string(status.GetSource().GetTreePath())
	})
}

// cutSourcePath turns a file's path at the source into its path within the tree.
func cutSourcePath(path string, sourcePath func() string) (within string, found bool) {
	if !strings.HasPrefix(path, "/") || sourcePath() == "" {
		return "", false
	}
	names, top := split(path), split(sourcePath())
	if len(names) < len(top) || !slices.Equal(names[:len(top)], top) {
		return "", false
	}
	return strings.Join(names[len(top):], "/"), true
}
