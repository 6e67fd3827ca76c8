package site

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

const (
	// surveyTimeout is how long a node has for what it knows by itself.
	surveyTimeout = 1500 * time.Millisecond
	// reportTimeout lets a catalog node find out that there is no majority.
	reportTimeout = 2500 * time.Millisecond

	briefPins = 1000
)

const timedOut = "timed out"

// askStatus returns a node's report, or why there is none. A node is slow if it answers only a ping in time.
func askStatus[Report any](ctx context.Context, limit time.Duration, conn grpc.ClientConnInterface, method string) (_ *Report, whyNot string, slow bool) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	pinged, report := make(chan error, 1), new(Report)
	go func() { pinged <- Persist(ctx, ReportPatience, func() error { return wire.Ping(ctx, conn) }) }()
	err := Persist(ctx, ReportPatience, func() error { return conn.Invoke(ctx, method, &pb.Empty{}, report) })
	if err == nil {
		return report, "", false
	}
	whyNot = WhyNot(ctx, err)
	return nil, whyNot, whyNot == timedOut && <-pinged == nil
}

// markSlow adds the nodes whose answers a catalog node, which can wait longer, has seen come late.
func markSlow(survey *pb.SiteSurvey) {
	var late []string
	for _, a := range survey.Catalogs {
		late = append(late, a.Report.GetSlow()...)
	}
	for _, a := range slices.Concat(survey.Catalogs, survey.Mirrors) {
		a.Slow = a.Slow || a.Error == timedOut && slices.Contains(late, a.Member.Address)
	}
	for _, a := range survey.Stores {
		a.Slow = a.Slow || a.Error == timedOut && slices.Contains(late, a.Member.Address)
	}
}

// Survey asks every node how it is. It takes a few seconds at most, whoever
// is down.
func (s *Site) Survey(ctx context.Context) *pb.SiteSurvey { return s.survey(ctx, pb.ListPins) }

// BriefSurvey is Survey with at most briefPins of the pins.
func (s *Site) BriefSurvey(ctx context.Context) *pb.SiteSurvey {
	return s.survey(ctx, func(ctx context.Context, call pb.PinsCall) (*pb.PinsReply, error) {
		return call(ctx, &pb.PinsRequest{Limit: briefPins})
	})
}

// pinsOf gives each part of the list a time of its own. It keeps only what a report shows of
// a pin, since an agent passes the survey on in one message.
func pinsOf(conn grpc.ClientConnInterface) pb.PinsCall {
	return func(ctx context.Context, request *pb.PinsRequest, _ ...grpc.CallOption) (reply *pb.PinsReply, err error) {
		ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
		defer cancel()
		err = Persist(ctx, ReportPatience, func() (err error) { reply, err = pb.NewControlClient(conn).Pins(ctx, request); return err })
		for i, pin := range reply.GetPins() {
			reply.Pins[i] = &pb.Pin{
				Id: pin.Id, Name: pin.Name, Snapshot: &pb.Snapshot{Number: pin.Snapshot.GetNumber()},
				Owner: &pb.Owner{Uid: pin.Owner.GetUid(), User: pin.Owner.GetUser()},
			}
		}
		return reply, err
	}
}

// fitting returns as many of the pins as leave room in a message for the rest of a survey.
func fitting(pins []*pb.Pin) []*pb.Pin {
	room := wire.MaxMessageSize * 3 / 4
	return slices.DeleteFunc(pins, func(pin *pb.Pin) bool { room -= proto.Size(pin); return room < 0 })
}

func (s *Site) survey(ctx context.Context, listPins func(context.Context, pb.PinsCall) (*pb.PinsReply, error)) *pb.SiteSurvey {
	members := s.Members(ctx)
	survey := &pb.SiteSurvey{Problems: s.id.Problems()}
	var calls sync.WaitGroup
	for _, m := range members.Stores {
		answer := &pb.StoreAnswer{Member: m}
		survey.Stores = append(survey.Stores, answer)
		calls.Go(func() {
			answer.Report, answer.Error, answer.Slow = askStatus[pb.StoreReport](ctx, surveyTimeout, s.peer(m.Address, pki.Store).conn, pb.Store_Status_FullMethodName)
			if other := answer.Report.GetName(); other != "" && other != m.Name {
				answer.Report, answer.Error = nil, fmt.Sprintf("store %q has its address", other)
			}
		})
	}
	for _, m := range members.Mirrors {
		answer := &pb.CatalogAnswer{Member: m}
		survey.Mirrors = append(survey.Mirrors, answer)
		calls.Go(func() {
			answer.Report, answer.Error, answer.Slow = askStatus[pb.ReplicaReport](ctx, reportTimeout, s.CatalogNode(m.Address), pb.Replica_Status_FullMethodName)
		})
	}

	var first sync.Once
	fleets := make([]*pb.FleetReport, len(members.Catalogs))
	for i, m := range members.Catalogs {
		calls.Go(func() {
			fleets[i], _, _ = askStatus[pb.FleetReport](ctx, surveyTimeout, s.CatalogNode(m.Address), pb.Fleet_Sum_FullMethodName)
		})
		answer := &pb.CatalogAnswer{Member: m}
		survey.Catalogs = append(survey.Catalogs, answer)
		calls.Go(func() {
			conn := s.CatalogNode(m.Address)
			answer.Report, answer.Error, answer.Slow = askStatus[pb.ReplicaReport](ctx, reportTimeout, conn, pb.Replica_Status_FullMethodName)
			if !answer.Report.GetControl().GetAvailable() {
				return
			}
			first.Do(func() {
				reply, _ := listPins(ctx, pinsOf(conn)) // The report still has their count.
				survey.Pins = fitting(reply.GetPins())
			})
		})
	}
	calls.Wait()
	survey.Fleet = pb.SumFleets(fleets)
	markSlow(survey)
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
			_ = Persist(ctx, ReportPatience, func() error {
				stream, err := pb.NewControlClient(s.CatalogNode(address)).WatchSite(ctx, &pb.Empty{})
				if err == nil {
					site, err = stream.Recv()
				}
				return err
			})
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
	case err != nil && ctx.Err() != nil, status.Code(err) == codes.DeadlineExceeded: // The node may notice the deadline first.
		return timedOut
	case strings.Contains(message, "connection refused"):
		return "connection refused" // gRPC wraps it in a line of its own words
	}
	return message
}
