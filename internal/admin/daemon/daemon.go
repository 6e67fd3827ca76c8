// Package daemon gives the source, the node and the agent what they share: their
// log, and the HTTP server for metrics and the status page.
package daemon

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	"farsnap/internal/admin/status"
	"farsnap/internal/admin/status/page"
	"farsnap/internal/base/config"
	"farsnap/internal/base/dirlock"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

// Kind is which of the daemons runs.
type Kind int

// The daemons.
const (
	Source Kind = iota
	Node
	Agent
)

// Run sets up the log and the HTTP server, and then serves.
func Run(ctx context.Context, kind Kind, cfg *config.Config, serve func(context.Context, *config.Config) error) error {
	if err := SetUpLog(); err != nil {
		return err
	}
	defer IgnoreHangUps()()
	if own := kind.sections(cfg); cfg.Status != nil && len(rolesOf(own)) > 0 {
		stop, err := serveHTTP(ctx, own)
		if err != nil {
			return cmp.Or(alreadyRunning(own), err)
		}
		defer stop()
	}
	defer context.AfterFunc(ctx, func() { slog.Info("stopping", "why", context.Cause(ctx)) })()
	return serve(ctx, cfg)
}

// IgnoreHangUps keeps two things from ending the process: SIGHUP, which operators and log
// rotators send to mean "reload", until stop is called; and the end of its log's reader.
func IgnoreHangUps() (stop func()) {
	// Go ends a process that writes to a broken stderr unless it has asked for SIGPIPE.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	go func() {
		for range hangUps {
			slog.Warn("SIGHUP is ignored; certificates are read again by themselves, and the config at the next start")
		}
	}()
	return func() {
		signal.Stop(hangUps)
		close(hangUps)
	}
}

// sections returns cfg without those of the other daemons.
func (k Kind) sections(cfg *config.Config) *config.Config {
	own := *cfg
	source, node, agent := cfg.StatusAddresses()
	switch k {
	case Source:
		own.Destination, own.Node, own.Agent, own.Status = nil, nil, nil, &config.Status{Listen: source}
	case Node:
		own.Source, own.Agent, own.Status = nil, nil, &config.Status{Listen: node}
	case Agent:
		own.Source, own.Node, own.Status = nil, nil, &config.Status{Listen: agent}
	}
	return &own
}

// alreadyRunning finds the likeliest reason for a port in use, which has a better
// remedy than another port.
func alreadyRunning(cfg *config.Config) error {
	var key, dir string
	switch {
	case cfg.Source != nil:
		key, dir = "source.dir", cfg.Source.Dir
	case cfg.Node != nil:
		key, dir = "node.dir", cfg.Node.Dir
	default:
		key, dir = "agent.dir", cfg.Agent.Dir
	}
	if _, err := os.Stat(dir); err != nil {
		return nil // Take would make it.
	}
	lock, err := dirlock.Take(key, dir)
	if err != nil {
		return err
	}
	return lock.Close()
}

// SetUpLog writes key=value lines, in which slog quotes and escapes any value that
// isn't plain text.
func SetUpLog() error {
	var level slog.Level
	if name := cmp.Or(os.Getenv("FARSNAP_LOG"), "info"); level.UnmarshalText([]byte(name)) != nil {
		return fmt.Errorf("FARSNAP_LOG is %q; set it to debug, info, warn or error", name)
	}
	plain := func(_ []string, a slog.Attr) slog.Attr {
		if err, ok := a.Value.Any().(error); ok {
			return slog.String(a.Key, wire.Plain(err.Error()))
		}
		return a
	}
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level, ReplaceAttr: plain})))
	return nil
}

func serveHTTP(ctx context.Context, cfg *config.Config) (stop func(), err error) {
	reporter, err := status.Connect(cfg)
	if err != nil {
		return nil, err
	}
	host, port, _ := net.SplitHostPort(cfg.Status.Listen)
	listener, err := wire.Listen("status.listen", net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port))
	if err != nil {
		reporter.Close()
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	reporter.Reader = pb.Anybody // The page has no login.
	reporter.Brief = true
	statusPage := page.New(ctx, reporter.Report)
	// Were every store and worker to survey the site all day, that would be a load.
	if roles := rolesOf(cfg); roles[source] || roles[catalog] {
		go statusPage.Record(exportSite)
	} else if roles[worker] {
		go exportWorker(ctx, reporter)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", statusPage)
	mux.Handle("GET /metrics", metrics(rolesOf(cfg)))
	server := &http.Server{
		Handler: mux, ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute,
		MaxHeaderBytes: 64 << 10, ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
	go func() {
		if err := server.Serve(listener); ctx.Err() == nil {
			slog.Error("the status page and the metrics have stopped", "error", err)
		}
	}()
	return func() {
		cancel()
		_ = server.Close()
		reporter.Close()
	}, nil
}
