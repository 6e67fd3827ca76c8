// Package verify is `farsnap verify`: the client that has a whole site audited.
package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/config"
	"farsnap/internal/catalog/audit"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
)

// What an audit found.
const (
	Sound     = "sound"
	Repaired  = "repaired"
	Damaged   = "damaged"
	Unchecked = "unchecked"
)

const (
	headTimeout = 5 * time.Second
	// firstAnswerTimeout is as long as a node may be silent later in its audit. A connection alone would wait for minutes.
	firstAnswerTimeout = 20 * time.Second
)

const noTreeYet = "it has no copy of the tree yet; see `farsnap status`"

// Result is the audit of one catalog or store.
type Result struct {
	Name   string `json:"name"`
	Role   string `json:"role"`
	State  string `json:"state"`
	Detail string `json:"detail"`

	Snapshots int64 `json:"snapshots,omitzero"` // of a catalog
	Entries   int64 `json:"entries,omitzero"`

	Blocks         int64 `json:"blocks,omitzero"` // of a store
	Bytes          int64 `json:"bytes,omitzero"`
	DamagedBlocks  int64 `json:"damaged_blocks,omitzero"`
	RepairedBlocks int64 `json:"repaired_blocks,omitzero"`
	// With --contents: the damaged that only the comparison showed, and those that it left out.
	DifferingBlocks  int64 `json:"differing_blocks,omitzero"`
	UncomparedBlocks int64 `json:"uncompared_blocks,omitzero"`
}

// Report is the audit of a site.
type Report struct {
	OK      bool     `json:"ok"` // all was checked, and nothing is left wrong
	Results []Result `json:"results"`
}

// Run audits the site that cfg belongs to, and tells progress how far it is.
func Run(ctx context.Context, cfg *config.Config, request *pb.AuditRequest, progress *Progress) (report Report, err error) {
	switch {
	case cfg.Source != nil && request.Contents:
		err = errors.New("--contents checks the stores; run it at the destination, with a node's or a worker's config")
	case cfg.Source != nil:
		report.Results, err = auditSource(ctx, cfg, request, progress)
	case request.Listing:
		err = errors.New("--listing needs the source's file system; run it there, with the source's config")
	default:
		report.Results, err = auditDestination(ctx, cfg, request, progress)
	}
	report.OK = !slices.ContainsFunc(report.Results, func(r Result) bool { return r.State == Damaged || r.State == Unchecked })
	return report, cmp.Or(err, ctx.Err())
}

func auditSource(ctx context.Context, cfg *config.Config, request *pb.AuditRequest, progress *Progress) ([]Result, error) {
	id, err := wire.LoadIdentity(cfg.TLS)
	if err != nil {
		return nil, err
	}
	conn, err := id.Dial(cfg.Source.Listen, pki.Source)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return []Result{auditCatalog(ctx, Result{Name: "source", Role: "source"}, conn, request, progress)}, nil
}

// auditDestination takes the catalog nodes in turn, so that jobs keep the others'
// speed, and a repair its supplier. The stores work all at once.
func auditDestination(ctx context.Context, cfg *config.Config, request *pb.AuditRequest, progress *Progress) ([]Result, error) {
	s, err := site.FromConfig(cfg)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	members := s.Members(ctx)
	asking, cancel := context.WithTimeout(ctx, headTimeout)
	defer cancel()
	head, err := s.Control().Head(asking, &pb.HeadRequest{})
	unseeded := err == nil && head.Head.GetNumber() == 0
	var catalogs []Result
	stores := make([]Result, len(members.Stores))
	var running sync.WaitGroup
	for i, m := range members.Stores {
		running.Go(func() { stores[i] = auditStore(ctx, m.Name, s.Store(m.Address), request.Contents, progress) })
	}
	var sound []*pb.Member
	for _, m := range slices.Concat(members.Catalogs, members.Mirrors) {
		r := Result{Name: cmp.Or(m.Name, m.Address), Role: "catalog"}
		if r = auditCatalog(ctx, r, s.CatalogNode(m.Address), request, progress); r.State == Sound && r.Snapshots == 0 && !unseeded {
			r.State, r.Detail = Unchecked, noTreeYet
		}
		if catalogs = append(catalogs, r); r.State == Sound || r.State == Repaired {
			sound = append(sound, m)
		}
	}
	running.Wait()
	if len(stores) == 0 {
		stores = []Result{{Name: "-", Role: "store", State: Unchecked, Detail: "no catalog node names any store; see `farsnap status`"}}
	}
	return slices.Concat(catalogs, stores, auditPins(ctx, s, sound)), nil
}

// auditPins asks the first catalog node that answers, and has a result only if something is wrong or none does.
func auditPins(ctx context.Context, s *site.Site, catalogs []*pb.Member) (unanswered []Result) {
	r := Result{Name: "evacuated", Role: "pins"}
	for _, m := range catalogs {
		audit, err := site.Inquire(ctx, site.ReportPatience, pb.NewReplicaClient(s.CatalogNode(m.Address)).AuditPins)
		switch {
		case status.Code(err) == codes.Aborted:
			r.State, r.Detail = Unchecked, status.Convert(err).Message()
		case status.Code(err) == codes.Unimplemented: // a mirror
			continue
		case err != nil:
			r.State, r.Detail = Unchecked, fmt.Sprintf("catalog node %s: %s", cmp.Or(m.Name, m.Address), site.WhyNot(ctx, err))
			unanswered = []Result{r}
			continue
		case len(audit.Hurt) > 0:
			r.State = Damaged
			r.Detail = fmt.Sprintf("no store has some files of %s, such as %q; restart those jobs on new pins", english.Plural(len(audit.Hurt), "pin", ""), audit.Hurt[0])
		default:
			return nil
		}
		return []Result{r}
	}
	return unanswered
}

// lastOf returns a stream's last message, having shown each to see.
func lastOf[M any](stream grpc.ServerStreamingClient[M], err error, see func(*M)) (last *M, _ error) {
	for err == nil {
		var next *M
		if next, err = stream.Recv(); err == nil {
			last = next
			see(last)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return last, err
}

func auditCatalog(ctx context.Context, r Result, conn grpc.ClientConnInterface, request *pb.AuditRequest, progress *Progress) Result {
	audit, err := askAuditor(ctx, r.Name, conn, request, progress)
	return judgeCatalog(ctx, r, request, audit, err)
}

func askAuditor(ctx context.Context, name string, conn grpc.ClientConnInterface, request *pb.AuditRequest, progress *Progress) (audit *pb.CatalogAudit, err error) {
	defer progress.catalog("", nil)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silent := time.AfterFunc(firstAnswerTimeout, func() { cancel(status.FromContextError(context.DeadlineExceeded).Err()) })
	defer silent.Stop()
	_ = site.Persist(ctx, site.ReportPatience, func() error {
		stream, opening := pb.NewAuditorClient(conn).Audit(ctx, request)
		if audit, err = lastOf(stream, opening, func(a *pb.CatalogAudit) { silent.Stop(); progress.catalog(name, a) }); audit != nil {
			return nil // One that has begun isn't repeated, since it may have repaired something.
		}
		return err
	})
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return audit, err
}

func judgeCatalog(ctx context.Context, r Result, request *pb.AuditRequest, found *pb.CatalogAudit, err error) Result {
	r.Snapshots, r.Entries = found.GetSnapshots(), found.GetEntries()
	switch {
	case found.GetDamage() != "" && !found.Repaired && found.Step == audit.StepRepair && r.Role == "source" && found.Snapshots > 0:
		r.State, r.Detail = Damaged, found.Damage+"; the next snapshot will be listed in full, so take one and verify again"
	case found.GetDamage() != "" && !found.Repaired:
		r.State, r.Detail = Damaged, found.Damage+"; it is fetched again once another copy can be reached: see `farsnap status`"
	case err != nil:
		r.State, r.Detail = Unchecked, site.WhyNot(ctx, err)
	case found.GetRepaired():
		r.State, r.Detail = Repaired, found.Damage
	case r.Snapshots == 0:
		r.State, r.Detail = Sound, "it has no snapshot yet"
	default:
		r.State, r.Detail = Sound, fmt.Sprintf("%s entries in %s", humanize.Comma(r.Entries), english.Plural(int(r.Snapshots), "snapshot", ""))
		if request.Listing {
			r.Detail += "; the newest matches the file system"
		}
	}
	return r
}

func auditStore(ctx context.Context, name string, store pb.StoreClient, contents bool, progress *Progress) Result {
	r := Result{Name: name, Role: "store"}
	var audit *pb.StoreAudit
	asking, cancel := context.WithTimeout(ctx, firstAnswerTimeout)
	defer cancel()
	before, err := site.Inquire(asking, site.ReportPatience, store.Status)
	if err == nil {
		stream, opening := store.Verify(ctx, &pb.StoreAuditRequest{Contents: contents})
		audit, err = lastOf(stream, opening, func(a *pb.StoreAudit) { progress.store(name, a.Bytes, before.UsedBytes) })
	}
	r.Blocks, r.Bytes, r.DamagedBlocks, r.RepairedBlocks = audit.GetBlocks(), audit.GetBytes(), audit.GetDamagedBlocks(), audit.GetRepairedBlocks()
	r.DifferingBlocks, r.UncomparedBlocks = audit.GetDifferingBlocks(), audit.GetNotHeldBlocks()+audit.GetUnreadableBlocks()
	progress.store(name, r.Bytes, r.Bytes)
	r.Detail = fmt.Sprintf("%s blocks, %s", humanize.Comma(r.Blocks), config.Size(r.Bytes))
	switch lost := r.DamagedBlocks - r.RepairedBlocks; {
	case status.Code(err) == codes.Aborted: // The store answers, and the source or one of its disks doesn't.
		r.State, r.Detail = Unchecked, status.Convert(err).Message()
	case err != nil:
		r.State, r.Detail = Unchecked, site.WhyNot(ctx, err)
	case lost > 0:
		r.State = Damaged
		r.Detail += fmt.Sprintf("; %d damaged, of which %d could not be replaced; they are dropped, and fetched when read if the source still has them", r.DamagedBlocks, lost)
	case r.DamagedBlocks > 0:
		r.State = Repaired
		r.Detail += fmt.Sprintf("; %d damaged and replaced", r.DamagedBlocks)
	default:
		r.State = Sound
	}
	if r.DifferingBlocks > 0 {
		r.Detail += fmt.Sprintf("; %d differed from the source, so jobs have read wrong bytes: restart the agents and the jobs, which may have them in memory, and verify again", r.DifferingBlocks)
	}
	if n := audit.GetNotHeldBlocks(); n > 0 {
		r.Detail += fmt.Sprintf("; %d not compared, since the source no longer holds their versions", n)
	}
	if n := audit.GetUnreadableBlocks(); n > 0 {
		r.Detail += fmt.Sprintf("; %d not compared, since the source can't read them: see `farsnap status`", n)
		if r.State != Damaged {
			r.State = Unchecked
		}
	}
	return r
}
