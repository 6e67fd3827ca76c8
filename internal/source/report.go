package source

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"farsnap/internal/base/config"
	"farsnap/internal/base/printable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/joblist"
	"farsnap/internal/source/serve"
)

// silenceLimit is many times the length of a long poll.
const silenceLimit = time.Minute

var (
	newestNumber  = gauge("newest_snapshot", "Number of the newest snapshot.")
	newestTaken   = gauge("newest_snapshot_timestamp_seconds", "When the newest snapshot was taken.")
	heldSnapshots = gauge("held_snapshots", "Snapshots held.")
	heldBytes     = gauge("held_bytes", "What releasing every hold would free, or -1 if unknown.")
	budgetBytes   = gauge("hold_budget_bytes", "The configured hold budget, or 0 for the default.")
	overBudget    = gauge("holds_over_budget", "1 while holds take more than their budget, be it the default, or are filling a quota.")
	freeBytes     = gauge("free_bytes", "Free space of the source's file system.")
	totalBytes    = gauge("total_bytes", "Size of the source's file system.")
	interval      = gauge("interval_seconds", "The configured time between snapshots.")
	untilFull     = gauge("seconds_until_full", "Time left at the recent steady rate of filling, or -1.")
	problemCount  = gauge("problems", "Problems that farsnap status shows for the source.")
)

// takerGauge is absent until it is set. A reader has no such figures, and its zeros would set off alerts.
type takerGauge struct{ *prometheus.GaugeVec }

var takerGauges []takerGauge

func gauge(name, help string) takerGauge {
	g := takerGauge{promauto.NewGaugeVec(prometheus.GaugeOpts{Name: "farsnap_source_" + name, Help: help}, nil)}
	takerGauges = append(takerGauges, g)
	return g
}

func (g takerGauge) Set(value float64) { g.WithLabelValues().Set(value) }

func hideGauges() {
	for _, g := range takerGauges {
		g.Reset()
	}
}

func (s *daemon) exportLocked() {
	if newest := s.history.Newest(); newest.Number > 0 {
		newestNumber.Set(float64(newest.Number))
		newestTaken.Set(float64(newest.Taken.Unix()))
	}
	heldSnapshots.Set(float64(len(s.held)))
	heldBytes.Set(float64(s.space.Last.Held))
	budgetBytes.Set(float64(s.cfg.HoldBudget))
	overBudget.Set(float64(min(len(s.budgetLocked().Excesses()), 1)))
	freeBytes.Set(float64(s.space.Last.Free))
	totalBytes.Set(float64(s.space.Last.Total))
	interval.Set(time.Duration(s.cfg.Interval).Seconds())
	untilFull.Set(float64(s.space.SecondsLeft))
	problemCount.Set(float64(len(s.problemsLocked())))
}

// Report implements pb.SourceServer.
func (s *daemon) Report(_ context.Context, req *pb.SourceReportRequest) (*pb.SourceReport, error) {
	report := s.report()
	if s.team != nil {
		s.team.AddTo(report)
	}
	if req.NamePins {
		report.Holds = s.jobs.Name(report.Holds)
	}
	return report, nil
}

func (s *daemon) report() *pb.SourceReport {
	link, notes := s.link.Report(), append(s.driver.Notes(), s.backup.Notes()...)
	for i, note := range notes {
		notes[i] = printable.Line(note) // A path in it may not be UTF-8.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rollLostLocked() {
		notes = append(notes, "The source has lost its directory, and can't tell whether it has other destinations. "+
			"The site's tool may hold snapshots that `farsnap holds` doesn't list; restart the source once every destination has called, and it releases those.")
	}
	if len(s.history) > 0 {
		notes = append(notes, s.loop.slowNotes(time.Now(), time.Duration(s.cfg.Interval))...)
	}
	space := s.space.Last
	scans, diffs := &s.publisher.Scans, &s.publisher.Diffs
	report := &pb.SourceReport{
		Newest: pb.FromSnapshot(s.history.Newest()), Activity: s.loop.activity,
		IntervalMillis: time.Duration(s.cfg.Interval).Milliseconds(),
		FilesScanned:   scans.Files(), ChangesRead: diffs.Files(), LastScan: scans.Last(), LastFold: diffs.Last(),
		HeldSnapshots: int64(len(s.held)), HeldBytes: space.Held, FreeBytes: space.Free, TotalBytes: space.Total,
		HoldBudgetBytes: int64(s.cfg.HoldBudget), FreeFloorBytes: int64(s.cfg.FreeFloor), SecondsUntilFull: s.space.SecondsLeft,
		Link: link, Notes: append(notes, s.publisher.Notes()...), Problems: s.problemsLocked(), Holds: s.retentionLocked().Holds(), TreePath: []byte(TreePath(s.cfg)),
		PausedUnix:    s.pause.sinceUnix.Load(),
		CatalogCopied: s.catalogCopiedLocked(),
		Audits:        s.audits.driver != nil, Omissions: s.audits.Omissions,
	}
	for _, name := range s.knownNamesLocked() {
		d := s.ledger.Destinations[name]
		r := &pb.DestinationReport{Name: name, Acknowledged: d.GetAcknowledged(), Offer: d.GetOffer(), SilentSeconds: -1}
		r.Awaited = s.isAwaitedLocked(name, s.history.Newest())
		if c := s.contacts[name]; c != nil {
			r.SilentSeconds, r.InStep = int64(time.Since(c.heard).Seconds()), c.inStep
			if !c.takeOver {
				r.Conflict = c.conflict
			}
		}
		report.Destinations = append(report.Destinations, r)
	}
	return report
}

// TreePath returns where the live tree lies, or "" if the config doesn't show that.
func TreePath(cfg *config.Source) string {
	switch {
	case cfg.Btrfs != nil:
		return cfg.Btrfs.Subvolume
	case cfg.Command != nil:
		return cfg.Command.Tree
	case cfg.Directory != nil:
		live, _ := driver.LiveTree(cfg.Directory.Follow)
		return live
	}
	return ""
}

// knownNamesLocked adds to the destinations those that are calling in vain.
func (s *daemon) knownNamesLocked() []string {
	names := s.destinationsLocked()
	for name, c := range s.contacts {
		if time.Since(c.heard) < silenceLimit {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (s *daemon) problemsLocked() []*pb.Problem {
	problems := append(s.failures.List(), s.id.Problems()...)
	problems = append(problems, s.files.Problems()...)
	problems = append(problems, s.publisher.Problems()...)
	problems = append(problems, serve.HungProblems(s.link)...)
	problems = append(problems, s.unseenProblemsLocked()...)
	problems = append(problems, s.budgetLocked().ExpiryProblems()...)
	problems = append(problems, s.growth.Problems("the source", "source.dir")...)
	problems = append(problems, s.auditProblemsLocked()...)
	problems = append(problems, s.pauseProblemsLocked()...)
	problems = append(problems, s.behindProblemsLocked()...)
	add := func(remedy, format string, args ...any) {
		problems = append(problems, &pb.Problem{What: fmt.Sprintf(format, args...), Remedy: remedy})
	}
	for _, p := range s.driver.Problems() {
		problems = append(problems, &pb.Problem{What: printable.Line(p.What), Public: p.Public, Remedy: p.Remedy})
	}
	if s.loop.awaited != nil {
		problems = append(problems, s.loop.awaited())
	}
	for _, name := range s.knownNamesLocked() {
		heard := s.started
		if c := s.contacts[name]; c != nil {
			heard = c.heard
			if c.conflict != nil {
				problems = append(problems, c.conflict)
			}
			if p := s.contestProblemLocked(name, c); p != nil {
				problems = append(problems, p)
			}
			problems = append(problems, s.lagProblemsLocked(name, c)...)
			problems = append(problems, s.unlookedProblemsLocked(name, c)...)
			if c.stuck != nil {
				problems = append(problems, c.stuck)
			}
		}
		problems = append(problems, s.forkProblemsLocked(name)...)
		if silence := time.Since(heard); silence > stragglerTimeout && s.replacedLocked(name) {
			add(fmt.Sprintf("if that is the same site with new disks, run `farsnap holds retire %s` once its jobs have ended", name),
				"destination %q is silent, and its holds stay, though another site calls by its name", name)
		} else if silence > silenceLimit {
			add(fmt.Sprintf("check the link and its catalog nodes; if it is gone for good, run `farsnap holds retire %s`", name),
				"destination %q has been silent for %s, and its holds stay", name, silence.Round(time.Minute))
		}
		if head := s.ledger.Destinations[name].GetAcknowledged().Tree(); s.isGoneLocked(head) {
			add("the next snapshot ends that; if the source follows the site's snapshots, take one",
				"snapshot %d, the head of destination %q, is no longer held: new jobs there get errors for files that aren't hydrated or in another hold", head.Number, name)
		}
		broken, toRescue := s.retentionLocked().Unheld(s.ledger.Destinations[name])
		for _, need := range broken {
			add("restart those jobs on a new pin if they fail",
				"snapshot %d is no longer held: jobs %s get errors for files that have changed since and weren't hydrated", need.Hold, joblist.Quote(need.Pins))
		}
		for _, need := range toRescue {
			if s.retentionLocked().IsPruned(need) {
				add("keep the link up, and see `farsnap status` at the destination, which saves what it still can",
					"snapshot %d is no longer held: jobs %s get errors for files that have changed since and aren't on the stores", need.Hold, joblist.Quote(need.Pins))
				continue
			}
			add("keep the link up; the destination says if any files are lost",
				"snapshot %d was released earlier, and the destination has yet to check that its stores have the files of jobs %s", need.Hold, joblist.Quote(need.Pins))
		}
	}
	return append(problems, s.budgetLocked().SpaceProblems()...)
}
