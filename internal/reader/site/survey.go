package site

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
)

const (
	// surveyTimeout is how long a node has for what it knows by itself.
	surveyTimeout = 1500 * time.Millisecond
	// reportTimeout lets a catalog node find out that there is no majority.
	reportTimeout = 2500 * time.Millisecond
)

// askStatus returns a node's report, or why there is none.
func askStatus[Report any](ctx context.Context, ask func(context.Context, *pb.Empty, ...grpc.CallOption) (*Report, error)) (*Report, string) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	report, err := ask(ctx, &pb.Empty{})
	return report, WhyNot(ctx, err)
}

// Survey asks every node how it is, once. It takes a few seconds at most, whoever
// is down.
func (s *Site) Survey(ctx context.Context) *pb.SiteSurvey {
	members := s.Members(ctx)
	survey := &pb.SiteSurvey{Problems: s.id.Problems()}
	var calls sync.WaitGroup
	for _, m := range members.Stores {
		answer := &pb.StoreAnswer{Member: m}
		survey.Stores = append(survey.Stores, answer)
		calls.Go(func() {
			answer.Report, answer.Error = askStatus(ctx, s.Store(m.Address).Status)
			if other := answer.Report.GetName(); other != "" && other != m.Name {
				answer.Report, answer.Error = nil, fmt.Sprintf("store %q has its address", other)
			}
		})
	}
	for _, m := range members.Mirrors {
		answer := &pb.CatalogAnswer{Member: m}
		survey.Mirrors = append(survey.Mirrors, answer)
		calls.Go(func() {
			answer.Report, answer.Error = askStatus(ctx, pb.NewReplicaClient(s.CatalogNode(m.Address)).Status)
		})
	}

	reports, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var first sync.Once
	for _, m := range members.Catalogs {
		answer := &pb.CatalogAnswer{Member: m}
		survey.Catalogs = append(survey.Catalogs, answer)
		calls.Go(func() {
			conn := s.CatalogNode(m.Address)
			var err error
			answer.Report, err = pb.NewReplicaClient(conn).Status(reports, &pb.Empty{})
			answer.Error = WhyNot(reports, err)
			if !answer.Report.GetControl().GetAvailable() {
				return
			}
			first.Do(func() {
				ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
				defer cancel()
				reply, _ := pb.NewControlClient(conn).Pins(ctx, &pb.Empty{}) // The report still has their count.
				survey.Pins = reply.GetPins()
			})
		})
	}
	calls.Wait()
	return survey
}

// CatalogNode returns the connection to one catalog node, without failover.
func (s *Site) CatalogNode(address string) grpc.ClientConnInterface {
	return s.peer(address, pki.Catalog).conn
}

// Members returns the site as last heard, or else as the quickest catalog node has
// it. If none soon answers, it has only the configured addresses.
func (s *Site) Members(ctx context.Context) *pb.Site {
	if site := s.Latest(); site != nil {
		return site
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	answers := make(chan *pb.Site, len(s.seeds))
	configured := &pb.Site{}
	for _, address := range s.seeds {
		configured.Catalogs = append(configured.Catalogs, &pb.Member{Address: address})
		go func() {
			var site *pb.Site
			if stream, err := pb.NewControlClient(s.CatalogNode(address)).WatchSite(ctx, &pb.Empty{}); err == nil {
				site, _ = stream.Recv()
			}
			answers <- site
		}()
	}
	best := configured
	for range s.seeds {
		if site := <-answers; site != nil && !site.Unconfirmed {
			return site
		} else if site != nil && site.Revision >= best.Revision {
			best = site
		}
	}
	return best
}

// WhyNot says in few words why a call with that context failed, or nothing for nil.
func WhyNot(ctx context.Context, err error) string {
	message := status.Convert(err).Message()
	switch {
	case err != nil && ctx.Err() != nil:
		return "timed out"
	case strings.Contains(message, "connection refused"):
		return "connection refused" // gRPC wraps it in a line of its own words
	}
	return message
}
