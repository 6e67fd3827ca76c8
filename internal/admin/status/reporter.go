package status

import (
	"context"
	"fmt"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/source/console"
	"farsnap/internal/worker/agent"
)

const (
	// localTimeout is for a daemon on this machine.
	localTimeout = 2 * time.Second
	// surveyTimeout outlasts the slowest survey.
	surveyTimeout = 6 * time.Second
)

// Reporter makes reports as one machine sees things. It is safe for concurrent use.
type Reporter struct {
	// Reader is the uid whom reports are redacted for. An agent also does so for its caller.
	Reader uint32
	// Brief leaves out most of a large site's pins, for reports that are made all day.
	Brief bool

	cfg    *config.Config
	source *console.Client // at the source
	site   *site.Site      // on a node
}

// Connect takes the config of the source, a node or a worker. It waits for nobody.
func Connect(cfg *config.Config) (r *Reporter, err error) {
	r = &Reporter{cfg: cfg}
	switch {
	case cfg.Agent != nil:
	case cfg.Destination != nil:
		r.site, err = site.FromConfig(cfg)
	case cfg.Source != nil:
		r.source, err = console.Dial(cfg)
	default:
		err = fmt.Errorf("%s has neither a [source] nor a [destination] section; use the config of a daemon", cfg.Path)
	}
	return r, err
}

// Close ends the connections.
func (r *Reporter) Close() {
	if r.site != nil {
		r.site.Close()
	}
	if r.source != nil {
		r.source.Close()
	}
}

// Report returns within a few seconds. Whoever doesn't answer is a problem in it.
func (r *Reporter) Report(ctx context.Context) *Report {
	report := newReport()
	switch {
	case r.source != nil:
		r.askSource(ctx, report)
	case r.site != nil:
		report.fromSurvey(pb.Redact(r.survey(ctx), r.Reader))
	default:
		r.askAsWorker(ctx, report)
	}
	return report
}

func (r *Reporter) survey(ctx context.Context) *pb.SiteSurvey {
	if r.Brief {
		return r.site.BriefSurvey(ctx)
	}
	return r.site.Survey(ctx)
}

func (r *Reporter) askSource(ctx context.Context, report *Report) {
	ctx, cancel := context.WithTimeout(ctx, localTimeout)
	defer cancel()
	reply, err := r.source.SourceClient.Report(ctx, &pb.SourceReportRequest{NamePins: !r.Brief})
	if err != nil {
		report.problem("start or restart `farsnap source`, and see its log", "no report from the source at %s: %v", r.cfg.Source.Listen, err)
		return
	}
	report.fromSource(pb.Redact(reply, r.Reader))
}

func (r *Reporter) askAsWorker(ctx context.Context, report *Report) {
	err := r.askAgent(ctx, report)
	if err == nil {
		return
	}
	report.problem("start or restart `farsnap agent` as root; its mounts wait for it", "no report from this worker's agent: %v", err)
	// A user who can read the worker's key can still learn the rest.
	if s, err := site.FromConfig(r.cfg); err == nil {
		defer s.Close()
		report.fromSurvey(pb.Redact(s.Survey(ctx), r.Reader))
	}
}

func (r *Reporter) askAgent(ctx context.Context, report *Report) error {
	conn, err := agent.Destination(r.cfg)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := r.addOwn(ctx, conn, report); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	survey, err := pb.NewSurveyorClient(conn).Survey(ctx, &pb.Empty{})
	if err != nil {
		return agent.Plain(err)
	}
	report.fromSurvey(pb.Redact(survey, r.Reader))
	return nil
}

// WorkersProblems counts those of a report that are this worker's own. It asks no other machine.
func (r *Reporter) WorkersProblems(ctx context.Context) int {
	conn, err := agent.Destination(r.cfg)
	if err != nil {
		return 1
	}
	defer conn.Close()
	report := newReport()
	if r.addOwn(ctx, conn, report) != nil {
		return 1
	}
	return len(report.Problems)
}

func (r *Reporter) addOwn(ctx context.Context, conn *agent.Conn, report *Report) error {
	local, cancel := context.WithTimeout(ctx, localTimeout)
	defer cancel()
	own, err := pb.NewAgentClient(conn).Status(local, &pb.Empty{})
	if err != nil {
		return agent.Plain(err)
	}
	if disk := own.Disk; disk != nil {
		report.problem(disk.Remedy, "no job can start on this worker: %s", disk.What)
	}
	if cache := own.DiskCache; cache != nil {
		report.DiskCache = &DiskCache{UsedBytes: cache.UsedBytes, CapacityBytes: cache.CapacityBytes, Blocks: cache.Blocks}
		for _, p := range cache.Problems {
			report.problem(p.Remedy, "on this worker: %s", p.What)
		}
	}
	if own.UnsavedLayers > 0 {
		report.problem("`farsnap layers` lists them, and saves or discards each", "ended jobs have writes that are only on this worker: %d", own.UnsavedLayers)
	}
	if own.DeadViews > 0 {
		report.problem("`df` names them; give each to `farsnap unmount`, and mount it again", "mounts on this worker have died, and give ENOTCONN: %d", own.DeadViews)
	}
	for _, view := range pb.Redact(own, r.Reader).Views {
		report.Views = append(report.Views, agent.ViewOf(view))
		if stall := view.Stall; stall != nil {
			report.problem(stall.Remedy, "a view on this worker is waiting: %s", stall.What)
		}
		if failed := view.FailedReads; failed != nil {
			report.problem(failed.Remedy, "%s", failed.What)
		}
	}
	return nil
}
