package agent

import (
	"context"

	"golang.org/x/sync/singleflight"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/worker/local"
)

// surveyor runs one survey at a time, however many users ask.
type surveyor struct {
	pb.UnimplementedSurveyorServer
	site    *site.Site
	running singleflight.Group
}

func (s *surveyor) Survey(ctx context.Context, _ *pb.Empty) (*pb.SiteSurvey, error) {
	survey, _, _ := s.running.Do("", func() (any, error) { return s.site.Survey(context.WithoutCancel(ctx)), nil })
	return pb.Redact(survey.(*pb.SiteSurvey), local.CallerOf(ctx).UID), nil
}
