package agent

import (
	"context"
	"errors"
	"io/fs"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/local"
)

var errUseEnded = status.Error(codes.NotFound, "the view has ended")

// inspect returns nil once the use has ended.
func (a *agent) inspect(id string, uid uint32) (report *pb.AgentView) {
	a.findUse(func(m *mounted, u *use) bool {
		if u.ID == id {
			report = m.reportLocked(uid)
		}
		return report != nil
	})
	return report
}

func (s service) Inspect(ctx context.Context, r *pb.ReturnRequest) (*pb.AgentView, error) {
	if report := s.inspect(r.Use, local.CallerOf(ctx).UID); report != nil {
		return report, nil
	}
	return nil, errUseEnded
}

// Inspect reports on the view of a use, or returns nil if that has ended.
func Inspect(ctx context.Context, cfg *config.Config, use string) (*pb.AgentView, error) {
	c, err := Dial(cfg)
	if errors.Is(err, fs.ErrNotExist) { // Stop leaves no socket, and no view.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer c.Close()
	report, err := c.agent.Inspect(ctx, &pb.ReturnRequest{Use: use})
	if status.Code(err) == codes.NotFound {
		return nil, nil
	}
	return report, Plain(err)
}
