package quorum

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdconfig "go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3compactor"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"farsnap/internal/rpc/pb"
)

const (
	// A follower calls an election after 1.5 to 3 s of silence: it waits as long for
	// a busy leader as a failover within 5 s allows.
	heartbeatMillis = 100
	electionTicks   = 15

	keptRevisions   = 10_000
	keptLogEntries  = 5_000
	keptFiles       = 3
	logFileBytes    = 8 << 20
	maxRequestBytes = 32 << 20 // all rules that one user may have
	maxLearners     = 8
	handOverTimeout = 500 * time.Millisecond
)

func init() { wal.SegmentSizeBytes = logFileBytes }

// etcd is one etcd member, from its first start to its only stop.
type etcd struct {
	*etcdserver.EtcdServer
	epoch   int64
	handler http.Handler
	joinBy  time.Time // of a founder only: see joinTime
	// ctx ends when the member should stop, with the reason as its cause.
	ctx     context.Context
	abandon context.CancelCauseFunc

	// reconfiguring has one slot, since raft drops a change of members while another is
	// under way. etcd may never return from one that its stop overtakes.
	reconfiguring chan struct{}

	settled    atomic.Bool                       // it has served for settleTime
	confirmed  atomic.Pointer[map[string]uint64] // the voters when confirm last asked
	touched    atomic.Pointer[time.Time]         // when a majority last answered it, or it began
	worked     atomic.Pointer[time.Time]         // see watchDatabase
	lastRoster atomic.Pointer[pb.Roster]         // as watchDatabase last read it
	callers    sync.Map                          // by member's name; see noteCaller
	log        changeLog
	marks      marks
	counting   sync.Mutex // see Tx.Count

	reading sync.RWMutex // keeps the database open under its readers
	closed  bool
}

// startEtcd starts a member in a new directory. With no other peer, it is the
// first of a new cluster.
func (m *Member) startEtcd(ctx context.Context, epoch int64, peerURLs map[string]string) (e *etcd, err error) {
	peers, err := types.NewURLsMapFromStringMap(peerURLs, ",")
	if err != nil {
		return nil, err
	}
	dir, err := m.disk.newDir()
	if err != nil {
		return nil, err
	}
	var keys *keyFiles
	defer func() {
		if failure := recover(); failure != nil { // etcd's way to report a full or failing disk
			err = fmt.Errorf("start etcd in %s: %v", dir, failure)
		}
		if err != nil {
			_ = os.RemoveAll(dir)
			keys.close()
		}
	}()
	if keys, err = openKeyFiles(m.id); err != nil {
		return nil, err
	}
	server, err := etcdserver.NewServer(etcdconfig.ServerConfig{
		Name: m.seat.Name, DataDir: dir, PeerURLs: peers[m.seat.Name],
		InitialPeerURLsMap: peers, InitialClusterToken: fmt.Sprint(epoch), NewCluster: len(peers) == 1,
		PeerTLSInfo: keys.info(), TickMs: heartbeatMillis, ElectionTicks: electionTicks, PreVote: true,
		SnapshotCount: keptLogEntries, SnapshotCatchUpEntries: keptLogEntries, MaxSnapFiles: keptFiles, MaxWALFiles: keptFiles,
		AutoCompactionMode: v3compactor.ModeRevision, AutoCompactionRetention: keptRevisions,
		StrictReconfigCheck: false, // It would hold up a join for 5 s. Member.confirm guards the majority.
		MaxRequestBytes:     maxRequestBytes, MaxLearners: maxLearners,
		QuotaBackendBytes:    -1, // Past a quota, etcd refuses every put until someone clears its alarm.
		WarningApplyDuration: time.Minute, WarningUnaryRequestDuration: time.Minute,
		V2Deprecation: etcdconfig.V2DeprDefault, Logger: etcdLogger,
		ServerFeatureGate: features.NewDefaultServerFeatureGate(m.seat.Name, etcdLogger),
	})
	if err != nil {
		return nil, err
	}
	server.Start()
	membersStarted.Inc()
	e = &etcd{EtcdServer: server, epoch: epoch, reconfiguring: make(chan struct{}, 1), handler: etcdhttp.NewPeerHandler(etcdLogger, server)}
	e.touch()
	e.ctx, e.abandon = context.WithCancelCause(ctx)
	go m.dropRevoked(e)
	go keys.follow(server.StopNotify())
	// etcd closes its database only after this has returned, also when it stops
	// by itself.
	server.GoAttach(func() {
		<-server.StoppingNotify()
		e.abandon(errors.New("the others have removed this member"))
		e.reading.Lock()
		defer e.reading.Unlock()
		e.closed = true
	})
	return e, nil
}

func (e *etcd) leading() bool { return e.Leader() == e.MemberID() }

func (e *etcd) touch() { now := time.Now(); e.touched.Store(&now) }

func (e *etcd) untouched() time.Duration { return time.Since(*e.touched.Load()) }

// confirmLead reports whether e leads, and has applied all that a majority has committed.
func (e *etcd) confirmLead(ctx context.Context) bool {
	return e.leading() && e.LinearizableReadNotify(ctx) == nil
}

// stop first offers the lead to another member, to spare the rest an election.
func (e *etcd) stop() {
	e.abandon(nil)
	offered := make(chan struct{})
	go func() {
		defer close(offered)
		_ = e.TryTransferLeadershipOnShutdown()
	}()
	select {
	case <-offered:
	case <-time.After(handOverTimeout):
	}
	e.HardStop()
}

// etcdLogger shows only what ends the process. etcd warns of each failed dial
// and slow write, so that goes to the debug level.
var etcdLogger = zap.New(slogCore{zapcore.WarnLevel})

type slogCore struct{ zapcore.LevelEnabler }

func (c slogCore) With([]zapcore.Field) zapcore.Core { return c }
func (c slogCore) Sync() error                       { return nil }

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(entry.Level) {
		return checked.AddCore(entry, c)
	}
	return checked
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	level := slog.LevelDebug
	if entry.Level > zapcore.ErrorLevel {
		level = slog.LevelError
	}
	detail := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(detail)
	}
	slog.Log(context.Background(), level, "etcd: "+entry.Message, "detail", detail.Fields)
	return nil
}
